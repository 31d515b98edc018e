# A cluster with full disk logs could not start

Independent storage, feature and operator tests (model-labelled) found this on 0.5.0, in six ways. On a full file system, a truncation, an `unlink` under a snapshot,
a snapshot's deletion, a project scan or `chown` of many files made every call fail with EIO. After a restart no node could mount. `status` showed only `degraded`.

## Cause

Those calls added metadata that nothing had reserved, until the live bytes of the disk logs reached 61 of 64 units, where a block server refused writes.
Catch-up took them to 62, and the pages took every free sector, including the reserve. Replay and removal both write before they free, so neither could begin.
This entry is about the way out of that state.

## Options

| Option | Result |
|---|---|
| Evict into the work area of the data reserve | Not tried. A restart with 0.5.0 has already given those sectors to pages: each image logged "the pages get no sectors". |
| Refuse writes at 63 units and not at 61 | Not enough. It leaves one unit, 89 KiB on a disk of 64 MiB, above the images at 62. A step of a replay takes a unit and a path. The log compactor would also have a third of its dead space. |
| Require `disk add` | It worked in two runs, but it needs hardware, and no fix is a manual step. |
| Use half of the batch that the log keeps free for a client's change | Chosen. That batch is 13 units on small disks, where a unit is smallest. |

## Fix

Beyond 61 units the limit of the log rises with the live bytes, so the dead space stays at three units, and values above half a batch are refused.
Writes are accepted up to 63 units plus half of this extension. Anti-entropy still stops at 62, because it would otherwise take the new space before the first removal.

| Disk | Unit | Space above 62 units |
|---|---|---|
| 64 MiB | 89 KiB | 4.3 units |
| 1 GiB | 1.9 MiB | 1.5 units |
| 128 GiB and more | 256 MiB | 1.0 units |

`status` and the block server's log now name an overfull area and the remedy, and the log also names refused writes.
A free request used to put up to 4,096 ranges, about 110 KB, into one transaction of the region table. It now adds 256 at a time.

The disk format is unchanged, and so is the behaviour below 61 units. An overfull cluster is slow until the first removal, because one transaction runs at a time.

## Tests

`test_deadlocked_image.py` starts `version-5-full-metadata.tar.xz`, reads all of it, and deletes a file or the snapshot. With 0.5.0, `cluster up` times out on that image.
`MetadataLevelTest.DeadlockedLogHasSpaceForTheStepsOfARemoval` needs a log at 62 units, which 0.5.0 refuses to write to.
`FullSpaceTest.FreesManyRangesOfOneRegionInSeveralTransactions` covers the region table.
