# A change took effect after an abort or a stop had failed its call

This fix has since been [withdrawn](../request-leases.md), and an aborted call has an unknown outcome.

The abort was a known limit, which an independent test of histories reproduced. The stop was found by reading, and reproduced by an independent test of the core. Both tests are model-labelled.

| Fault | Result at `caab361` |
|---|---|
| `umount -f`, or SIGKILL for the daemon and its supervisor, during an append | ECONNABORTED, and the size 200, and later 300 |
| SIGTERM during a write whose node cannot reach the metanode | EIO, and the size 10, and 1.4 s later 1,100 |

## Cause

[The earlier design](../late-effects.md) assumed that the daemon or its supervisor chooses when a call fails. An append or directory change was applied without a question for a third of a lease, and a
`stat` asked all writers only every 16 s. The kernel's abort waits for neither, and a shutdown failed its calls after about 14 s.

## Fix

- The metanode asks the sender of every append and directory change, under its locks. The clock samples and the waits for the end of a request lease are gone.
- Every query asks all holders of a write token, and so waits for the replay of a dead one.
- After `umount -f` the daemon lives, and would still confirm. So each check also polls the FUSE device, which reports the abort before the kernel ends any request.

| Option for writes | Verdict |
|---|---|
| A delegation before every record, as planned in the earlier entry | Not built. It puts a round trip before the first write after each `stat`, and a recall that crosses the grant voids it, so a fast monitor could starve a writer. |
| A shutdown waits for the replay | Covers only SIGTERM, and lasts up to 55 s without a leader. |
| **Every query asks all writers** | Chosen. It removes two timeouts, and a write pays nothing. |

## Cost

An append or directory change at a remote metanode takes a second round trip, which no relay batches. A query costs a listing of the token holders, and a notice to each writer.

These are calls per second on 4 mounts and 3 block servers in memory, in three alternating runs of 2 s at a load average of 64 on 32 cores. Only the last difference exceeds the noise. Many machines were not measured,
where the metanode now makes one call for each append.

| | `caab361` | With the fix |
|---|---|---|
| Appends of 64 bytes to one file | 2,016, 2,121, 1,916 | 1,374, 1,703, 2,599 |
| Creations in one directory | 930, 1,160, 1,288 | 954, 1,026, 1,504 |
| `fstat` of a file with three writers | 1,987, 1,445, 2,196 | 491, 619, 664 |

A `stat` now waits for any dead or paused node that has a write token, as a read always has. A sender that is paused with an append in flight keeps the inode locked until its connection times out, after 3.2 s.

## Tests

`tests/system/test_aborted_calls.py`, `SizePublicationTest.StatWaitsForTheUnreportedWriteOfADeadNode`, and in `LateEffectTest`: `AbortedChangesHaveNoEffect`, `QueuedAppendOfADeadNodeHasNoEffect` and
`UnreportedWriteOfAStoppedNodeDoesNotAppearAfterItsFailure`.

Three fault tests lost a reply by cutting the link before the request, which now holds the confirmation too. Two cut it after the commit, and the third counts the confirmations.

Their tests no longer detect the loss of the guards `expelled_sender`, `crossing_recall` and `delegation_recall`, because the confirmation and the recall from all writers mask it. The checks remain, without a switch.
