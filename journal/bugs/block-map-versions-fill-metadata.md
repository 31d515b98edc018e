# `rm` under a snapshot stopped a full cluster

**Found by** an independent feature test, model-labelled. A snapshot contained 40 files with 2 million mappings. On a full file system their `unlink` succeeded, and 160 s later every call gave EIO.
`snapshot delete` failed with "cannot stat", and after a restart no node could mount.

## Cause

The deletion turned each mapping into a version, of 8.8 bytes in place of 5.2. It ran after the call, could not fail, and had no reservation. By reading, a truncation, a hole punch and an overwrite
converted any number of mappings under a fixed reservation, and the compactor kept the inline data that it had moved as versions.

## Fix

- A deleted inode keeps the mappings that a snapshot contains in its block map. `Inode.is_truncating` now marks a deleted inode whose other mappings are not yet removed, so an interrupted conversion of 0.5.0 ends there.
- A truncation, a hole punch and a write call `reserve_for_versions` before their commit.
- The compactor relocates bytes, and stores no version of them.
- `snapshot delete` takes the inode number of the directory from the kernel's cache.

**Cost:** with a snapshot, and with fewer free sectors on a disk than twice its metadata, each of those calls first asks the metanode, once for each 1,024 mappings. The estimate is 16 bytes for each mapping, up to
four times the real growth, so such a call can get ENOSPC although it would just have fitted. `GetAllocationRequest` and its reply have new fields. The disk format has none.

## Test

`FullFileSystemTest.DeletedFileKeepsItsBlockMapForASnapshot` allows 4 versions, where the conversion stores 80,000. `CallWhoseVersionsDoNotFitIsRefusedBeforeItsCommit` fails with
`GYREFS_DISABLED_GUARD=version_reservation`.

## Open

The free sectors that a call counts on are not reserved. If other calls take them, a truncation waits, but the flush of a hole punch or an overwrite goes on. The same holds for a snapshot that is created between the estimate and the commit.
A buffered write does not reserve the version of its file's header.
