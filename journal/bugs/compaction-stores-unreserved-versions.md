# A compaction stored versions of headers without a reservation

**Found by** reading the code, model-labelled. A unit test then confirmed it: 1,200 files with a header of 4 KB and 100 bytes of inline data were compacted after a snapshot, and took a full area beyond 52 units.

## Cause

A compaction may use the highest level of all calls, because it replaces inline data by shorter mappings. But the first change after a snapshot also stores the old header as a version.

## Fix

If that version is larger than the removed inline data, the compaction reserves it at the level of other versions. Without that space, the data stays inline. A compaction that shrinks the metadata keeps its level.

**Cost:** on a full file system, small files of a snapshot can stay inline until the snapshot is deleted.

**Test:** `FullFileSystemTest.CompactionReservesTheVersionsOfItsHeaders` fails without the guard `compaction_version_reservation`.
