# Lock calls after the loss of a node and a manager

## Problem

A lapsed node keeps its locks for 30 s, and cannot report them to a new lock server. So that server deferred every lock call on its shards until the lapse had ended, including the unlocks.
One machine with a manager and a mount was enough to stall a third of all `flock` calls, and HDF5 makes one in each `open`.

## Options

| Option | Verdict |
|---|---|
| A bit in the cluster record for a node that has ever taken a lock | Not built. Nearly every node of an HDF5 job has it. |
| The locked inodes in the cluster record | Not built. Each new file would cost a commit, and a reply to every member. |
| The locked inodes in the node's log | Not built. It survives the loss of all managers, but the first lock on a file would need a durable write and metadata space. |
| Send them with the renewals | Wrong if the leader is the manager that fails, and too late for a lock that has just been granted. |
| **Each manager has a copy in memory** | Chosen. It costs one round trip for the first lock on a file, and a missing copy only gives the earlier behavior. |

The copy has the file and the highest mode, and no ranges. So a loop of `fcntl` calls sends nothing more, and shared locks on a terrain file do not wait for a dead reader.

The request could travel while the intent does. But a grant that arrives first would count as held, and a resumption would inherit a lock of which the next server knows nothing.

## What failed

The first version sent the intents to every manager. `NodeThatLosesOnlyItsLinkToTheLeaderResumesUnderAnotherOne` then had a call of 12.6 s: the former leader rejoined without shards, the node waited for
its confirmation, and the broken link got that manager expelled. A node now includes a manager only once that has answered a probe, which reports nobody.

## Result

In `NewLockServerDefersOnlyTheRequestsThatMayConflictWithALapsedNode`, a shared lock, an unlock and a lock on a file that the node has used earlier return during the lapse. Two conflicting requests wait, and fail with EAGAIN after the resumption.
`spec/lapse.pml` has the two ordering rules. The added round trip was not timed on real processes.
