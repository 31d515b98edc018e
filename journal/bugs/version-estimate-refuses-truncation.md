# The estimate of its versions refuses a truncation that fits

An independent test of the fixes, model-labelled, found it. It is a regression from version 0.5.0.

## How it showed

A snapshot contains a file with 600,000 extents. The cluster is healthy, and has 19 of 107 MiB free. The truncation of that file fails with ENOSPC.
Version 0.5.0 completes it in 3 s, and adds 1.4 MB of metadata to each disk.

## Cause, from reading

`reserve_for_versions` estimates 16 bytes for each mapping, while these grow by 2.4 bytes. It counts only half of the free sectors, and must reserve the rest in the disk log.
So it demands about 13 times the space that the call needs, as soon as the free sectors of a disk are less than twice its metadata. Writes and hole punches use the same estimate.

## Fix

The same change as for [unflushed writes](unflushed-versions-fill-disk-log.md) corrected the estimate; see [the entry on versions](block-map-versions-fill-metadata.md). A unit test in `FullFileSystemTest` replaces the finder's system test.
