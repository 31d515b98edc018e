# With a snapshot, `fsck --repair` filled a file system that was 40% full

**Found by** an independent operator test, model-labelled. After the loss of three of six disks, the repair used 131 MiB to keep 44 MiB, and failed with "there is no space for a copy of data in a snapshot".

## Cause

The repair overwrote the live mapping, which turned the damaged extent into a version. The next pass copied that version again, and always inline, at five replicas for each byte.

## Fix

`relocate_mappings` replaces a live mapping and keeps its birth, so the file and its snapshots share one copy. Copies of such mappings and of versions go to extents through the compactor's log record,
and inline only if no row is free. A file system without a snapshot is repaired as before.

**Cost:** none measured.

## Test

`SharedRowRepairTest.StoresOneCopyInExtents`, for a live, a truncated and a deleted file. With the earlier repairer, the metadata held 168,000 bytes for 163,200 copied ones, against a limit of 81,600.
