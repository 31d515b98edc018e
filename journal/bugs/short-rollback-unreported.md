# A rollback of under 4 s went unreported (narrowed)

Left open by the [first fix](rollback-with-late-start.md), and then reproduced on real processes by a developer, model-labelled.

## How it showed

Three disks, `f = 1`, and the second is down. The first was copied while it ran, one file was overwritten and closed, and all processes were killed. After the
restore, the first two disks served the old contents. When the third returned, `status` reported nothing.

## Cause

A replica raised its change count, and sent it to its peers, only in a round of anti-entropy, every 4 s.

## Options

| Option | Verdict |
|---|---|
| Shorter rounds | Each costs a call and two syncs for each pair of replicas, and a crash directly after the writes still beats any timer. |
| Report every entry that only the returning replica has | A write in doubt looks the same, so most power cuts with a late start would report a loss. |
| Raise the count with every change | Rewrites a state of several hundred bytes with each write. |
| Raise it with a change, at most every 100 ms, and let the client relay it with its next write | Chosen. It needs no further message or sync. |

A relayed count only raises a stored record of the same boot. So a client cannot replace the record that proves a rollback, and an old count from before a
restart, a move or a split has no effect. The reply carries a count only after the flush, because a crash must not look like a rollback.

With that change, the case above was reported on real processes. If the second disk had seen such a count, the simulated set stalled until the third returned.
Over 600 simulator seeds passed. But two existing tests no longer reached the path that they require, so the change was first withheld. Both tests depended on chance:

| Test | Finding |
|---|---|
| `RegistersInPagesAreLinearizable` | None of its 12 seeds corrupted a live batch. 72 other seeds did so 21 times with the change, and 12 times without. It keeps its seeds, and adds further ones until one does. Those [no longer count](../review-of-changed-tests.md) for the coverage. |
| `RefusedTrimIsRepeatedAndDelaysNoOtherTrim` | It [had refused no trim](refused-trim-test-refused-no-trim.md) before either. |

Cost: about 15 bytes for each replica in a write request. Under load, each replica stores its state up to 10 times a second for itself and for each peer, in the
batch of a write. The effect on throughput was not measured.

Tests: `RollbackBetweenTwoRoundsOfAntiEntropyIsReported`, `RollbackBetweenTwoRoundsOfAntiEntropyPreventsAMajority`.

## What no fix can cover

- The last acknowledged write. Had the cluster crashed before the first disk received it, all three disks would have the same bytes, and nothing would be lost.
  `RollbackOfTheLastWriteIsReported` is the expected failure.
- The old contents in `test_rollback_that_only_an_absent_disk_knows_returns_no_old_contents`. Its last start gets exactly the two disks of its first stop: one was
  restored from a copy of that time, and the other never ran since. Nodes and managers store nothing. A start directly after the first stop, with the third disk dead,
  has the same input and must serve, since only `f` groups are down. Any rule that stalls the one stalls the other. A file beside the disk would be further input,
  but the snapshot of a machine restores it too.

That case has two faulty groups at `f = 1`: one is rolled back, and one is down. Each way to stall in it gives up a case with only one:

| Rule | Lost case |
|---|---|
| A cold start waits for every disk | A power cut that destroys one disk |
| A write needs every disk | Any outage |
| After a clean stop, wait for the disks that were up at that stop | One disk that fails to start after a planned stop |
| Managers or nodes remember the counts | None, but they too have restarted, and they have no storage. |

A rollback within the 100 ms, or of changes whose client writes nothing more to that set, would still be noticed only after a round of anti-entropy.
