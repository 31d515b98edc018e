# Attribute changes and scans stopped a full cluster

**Found by** independent storage, feature and operator tests, model-labelled. On a full file system with three disks of 64 MiB, `chown` and `utimes` of 17,000 files ended in EIO for every call.
So did `project create` under a snapshot. After a restart no node could mount.

## Cause

A header grows when a field gets its first value, and a change under a snapshot stores the whole old header. Reserving was the duty of each caller of `InodeOwner::apply`. Attribute changes
reserved only for ACLs, scans reserved nothing, and removals reserved 1 KiB for headers of up to 8 KiB each. The permanent bytes rose until the block servers refused log blocks.

## Fix

`apply` computes the growth, and refuses it in a congested area unless a `GrowthReservation` covers it. The default kind of a change is the refusable one, so a caller that reserves nothing
gets ENOSPC at 52 units. See [the design](../metadata-growth-rule.md).

**Cost:** those calls can now fail with ENOSPC at 47 units. In a congested area, a change that grows takes its locks twice. Outside of congestion it sends no further message.

## Test

`FullFileSystemTest.LargerHeadersEndWithEnospc` and `ProjectScanUnderASnapshotEndsWithEnospc`. With `GYREFS_DISABLED_GUARD=growth_reservation`, the first grows the metadata by 17 units in place of 6.5,
and in the second the scan gives EIO and the snapshot cannot be deleted.

## Open

Outside of snapshots, a truncation of less than 4 KiB, such as that of an empty file, still enlarges the header and the region table by a few bytes. It gives ENOSPC at 52 units, because no bound holds for the sum over all files.
The first fix exempted each truncation that freed any byte, and `TruncationOfAFewBytesFailsAtTheLastLevel` fails with it.
