# A process that had run on other disks overwrote the current ones

**Effect.** A cluster ran on old images of all its disks, or on the disks of another cluster of the same name. The current disks returned while a node still ran, and files on them were lost:
4 of 4 in 9 of 9 runs of [the test](../test-of-swapped-disks.md).

**Cause.** Both states of the disks assign the same incarnation numbers, and a request named only that number. The node's retried log write passed as one of a crashed member, whose log was not yet replayed.

Reading the code showed four more paths from one state to the other:

| Path | Effect |
|---|---|
| A call between members names two incarnation numbers. | A node of one state takes tokens from a manager of the other. |
| The cluster record needs no lease and no incarnation. | A leader's retried commit replaces the record of the current disks. |
| A candidate sends its disk table to the block servers, and every process keeps the table with the highest epoch. | A `disk remove` on the images moves the placement groups of the current disks. |
| A member that joined before the images were taken is active in both states. | It continues with the logs and caches of the other state. |

## Options

| Option | Objection |
|---|---|
| Incarnations that are unique across histories | They have 32 bits, are ordered, and are keys on disk. Random ones need a fence table that lists every join before its first request. |
| The term of the join in each request | A block server cannot tell a term that it will learn soon from one of another history, so it must delay such requests. It covers only the first two cases, and costs 8 bytes and a lookup for each request. |
| The current term in each request | The same ambiguity, for every member at each failover. |
| A process exits when it sees another history | It sees that only after its retries have reached the disks. |
| **The caller's list of terms in each handshake** | Up to 500 bytes for each connection. |

With both lists, the test is symmetric: two stamps have diverged if neither descends from the other. That never holds in a cluster that has kept its disks, so no request
waits or fails because one side is a term ahead. The handshake suffices, because a swapped disk needs a new block server process, and so a new connection.

One comparison is too early. A restored disk may have a stamp that precedes both histories, and learns the new term only with its first lease. A request that has waited for that
lease is therefore compared again.

## What each part prevents

| Guard | Test in `DiskStampTest` that fails without it |
|---|---|
| `caller_history` | `NodeThatJoinedOnImagesWritesNothingToTheCurrentDisks` |
| `history_after_lease` | `RequestThatWaitsForTheFirstLeaseIsComparedWithItsStamp` |
| `member_history` | `MemberThatImagesListIsExpelledAfterALaterTerm` |
| `candidate_history`, `diverged_disk_table` | `DiskTableOfImagesDoesNotOutliveThem` |

`test_files_survive_the_return_of_all_current_disks_under_a_mounted_node` passes, and now also requires a clean `fsck`.

## What remains

These follow from the code, and have no test.

- A candidate has the history of its last committed view. If all disks are swapped between its read of the record and its first commit, which must follow within 2 s, that commit is not refused.
- A stamp that is older than all 32 listed terms counts as a predecessor.
