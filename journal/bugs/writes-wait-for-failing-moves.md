# Writes wait for a data mover whose moves all fail

Found by simulator seed 14401439 `--fill-metadata` on 2e09b61.

## Symptom

One block server was cut off from the other block servers, but not from the leader or the nodes. On nearly full disks, write after write waited for 32 s, and some got ENOSPC,
although a compaction could have freed 2 MiB.

## Cause

1. The disk is up, so each compaction included it in its target, and failed after 10 to 15 s. The avoidance of failed targets never narrows a stripe.
2. A stripe that a full disk narrows was granted only while the data mover was idle, and a failing one is never idle.

## Fix

1. After three consecutive failures of packed copies to a disk, the compactor treats it as down, until 20 s after the last one. That is shorter than the reclamation deadline, and ENOSPC is
   deferred meanwhile, so a call that starts after the repair of the link still gets a compaction with all disks. Moves of single shards do not count, because they blame the target for an unreadable source.
2. The narrowed stripe is also granted if the last three moves have failed.

The second fix came first, and made the seed pass, by chance: a log of the reservations showed four calls that still waited for 32 s. With both, no call that starts after
the third failure waits for more than 15 s. An earlier ENOSPC was rejected, because it turns a stall into an error.

## Tests and cost

In `SpaceLedgerTest`, `CompactionOmitsABlockServerThatIsPartitionedFromTheOthers` gets ENOSPC without the first fix on 16 of 16 seeds, and `WritesDoNotWaitForADataMoverWhoseMovesKeepFailing` fails without the second
on 8 of 8. A first test with overwrites passed without the fix, because it needed no compaction.

The narrowed regions are copied once more after the partition. Calls before the third failure can still wait for 32 s and get ENOSPC.
