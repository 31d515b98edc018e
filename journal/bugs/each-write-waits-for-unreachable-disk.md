# Each write to a full file system waits 32 s for a disk that stays unreachable

Simulator seed 112 failed on d3893dae: one operation lasted over 60 s while no node reached one block server, which was up for the leader.

## Cause

A temporary build logged each refusal and each reply to a reclamation. The nodes marked the disk as failed at 24 s, and `df` was 0 from about 28 s on.
The final balance stayed near 200 KB, so `awaits_disks` was the only reason for which the leader did not report a full file system.
One write of node-0 waited from 24 s to 56 s, and its last attempt succeeded. A later one waited from 59 s until the end of the run.

The wait for a disk that is down ends after `long_disk_outage` (20 s), because the ledger then stops counting it. The wait for a disk that only the caller cannot reach had no such end,
so each write waited for its own deadline of 32 s.

This is no regression. [Seed 17300459](open-simulator-stalls.md#a-second-attempt) had the same symptom, and new timing led seed 112 there. The congestion pings were a wrong guess: stalled shards were cancelled as before.

## Fix

A request for reclamation also names the disks that have failed for less than `long_disk_outage`, and the leader waits only for those. All other reasons for a retry are unchanged.

| Option | Seed 112 on d3893dae | Decision |
|---|---|---|
| The leader waits only for recently failed disks | Passes | Chosen |
| After 20 s of outage, the node ends each wait unless the data mover recovers space | Passes | Rejected: it also ends the waits for the space of `df`, for late members and for concurrent frees. |
| After 20 s of outage, each retry accepts any stripe | Passes | Rejected: each write that is refused still waits 32 s. |

## Open

A write that is within `df`, but does not fit without the unreachable disk, still waits 32 s. It succeeds if the link returns meanwhile.

## Test

`ReclamationBeyondTheFreeSpaceAwaitsOnlyARecentlyFailedDisk` sends the requests to the leader itself, and fails without the guard `lasting_disk_outage`. It does not cover the node's list of recently failed disks.

A test through `write` needs a final balance above the write's size while `df` is below it and the data mover is idle. Small holes in a full file system did not give that.
Of 34 fills with a partitioned link, with 6 to 8 disks, one differed without the fix, by one more wait of 32 s. That depends on the placement, so it became no test. Seed 112 reproduces the stall on d3893dae.
