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

**Cost:** with a snapshot, and with fewer free sectors on a disk than twice its metadata, each of those calls first asks the metanode, once for each 1,024 mappings. The estimate is 5 bytes for each mapping, up to
twice the real growth, and only half of the free sectors count, so such a call can get ENOSPC although it would just have fitted. `GetAllocationRequest` and its reply have new fields. The disk format has none.

## Test

`FullFileSystemTest.DeletedFileKeepsItsBlockMapForASnapshot` allows 4 versions, where the conversion stores 80,000. `CallWhoseVersionsDoNotFitIsRefusedBeforeItsCommit` fails with
`GYREFS_DISABLED_GUARD=version_reservation`.

## Two mistakes of the first fix

An independent test of the fix, model-labelled, found both.

| Result | Cause | Fix | Test |
|---|---|---|---|
| 1,900 dirty writes to files with large ACLs still stopped the cluster, with `flush_interval = "10s"`. | Each call counted on the same free sectors, and reserved nothing. | The header's version is always reserved, also by a buffered write. A fraction of the free sectors costs that fraction of two units. | `EachDirtyWriteReservesTheVersionOfItsHeader` |
| The truncation of 600,000 extents gave ENOSPC with 18% free. | The estimate was 16 bytes for each mapping, and the growth 2.4. | 5 bytes | `TruncationUnderASnapshotSucceedsIfItsVersionsFitIntoFreeSectors` |

The first test fails without the guard `version_reservation`, and the second with 16 bytes.

## Sectors that are not reserved

The free sectors that a call counts on are not reserved. If other calls took them, a truncation waited, but the flush of a hole punch or an overwrite went on into the space that is kept for removals.
The same held for a snapshot that was created between the estimate and the commit. Such a flush [now waits too](replay-consumes-log-extension.md), whatever its call has reserved.
A reservation of sectors was not built: it needs a request to the leader for each write, and would not cover that snapshot, or the writes of 0.5.0.
