# The replay of a deadlocked cluster consumes the extension of its logs (open)

An independent test of the fixes, model-labelled, found it.

## How it showed

Version 0.5.0 was deadlocked by [unflushed writes under a snapshot](unflushed-versions-fill-disk-log.md), and the current version started on its disks.
Within 6 s, the replay of the write logs took the disk logs from 5.60 MB to 6.05 MB, where they refuse all writes. The recoveries stayed at `metadata_replayed`, and the mounts did not answer.
Neither `snapshot delete` nor `rm` succeeded. One of the three runs had the default `flush_interval`.

## Cause, from reading

A replay may overdraw, because the reservation of its call bounds it. Version 0.5.0 reserved no space for the versions of a write. The replay precedes any removal, so it takes the whole extension.

## Fix to try

Let a replay that stores versions wait while an area is overfull, and let `snapshot delete` work meanwhile. After the deletion, the replay stores no versions.

There is no test, because it needs a disk image of version 0.5.0 in that state.
