# A rolled-back disk and a late start lost synced files

Found by an independent storage test, model-labelled. The formatted replacement was inferred by a review of the documented limits.

## How it showed

Three disks, `f = 1`. The second was stopped, 20 files were synced, and the cluster was stopped. The first disk was rolled back, and the third started
5 s after the others. Ten files had old contents and ten were gone, for good, and `status` was healthy. A disk that was formatted while the cluster was
down had the same effect in the simulator.

## Cause

After 3 s, a catch-up accepts a majority of complete replicas. A rolled-back replica counted as complete unless it was three purge rounds behind, and
purge rounds stand still while a replica is down. The peer even knew a boot number that the disk had forgotten, but that only raised the next one.

## Options

| Option | Verdict |
|---|---|
| A longer timeout | Moves the limit, and delays every start with a dead disk. |
| No timeout, or none if a replica is outdated | Safe, but a cluster that loses one disk in a power cut would not start, which the fault tolerance promises. |
| A replica stores that it has missed writes | It cannot know: its own stop looks like that of the cluster. |
| Compare only boot numbers | Misses a snapshot of a running disk. A merge by the maximum also erases the evidence at the first contact. |
| Compare the entries when the third replica returns | A write in doubt looks like a lost one. |
| Each replica lists its recent boots with a change count, and its peers store the last record | Chosen. |

A flag for "has served after a timeout" would not tell a fork from a rollback to a snapshot that has the flag, and boot numbers do not order two
histories. So the record has the replica's wall-clock time of its last such catch-up, and a fork is a time that the witness has not seen.

## What remains

If the outdated replica stopped before the snapshot, the two reachable disks equal those after a crash without a rollback, byte for byte. The set then
serves old metadata, and reports `metadata may be lost` when the third returns. Nothing is reported if the rollback undoes only the time since the last
round of anti-entropy (4 s), or if 16 boots precede the return. All of these need more than `f` impaired groups at one time.

## Cost

A proved rollback with a second group down stalls until that group returns or is replaced by a zeroed disk. Each round of anti-entropy after a change
stores the state `2f + 1` times on each replica, and the state grows by up to 350 bytes. The new fields are optional, so the disk format stays.

## Tests

`RollbackTest` in `block_test`, which detects the absence of the guard `rollback_detection`.
