# A truncation or the deletion of a snapshot stopped a full cluster

**Found by** an independent storage test, model-labelled. On a full file system, `truncate` of a file with 700,000 extents gave EIO, and so did every later call. `snapshot delete` did the same with 1,000,000 extents.
After a restart no node could mount.

## Cause

A removal was assumed to shrink the metadata. But a pending free takes 16 bytes, and the mapping that it replaces 9. A truncation and a purge converted all mappings before the cleaner could free the first.
By reading, a hole punch and a large overwrite could outrun the cleaner too, and a deletion grew the region table while the whole block map still existed.

## Fix

In a congested area, `InodeOwner::free_earlier_steps` frees the stored pending frees before each step, and a step logs at most one unit. The deletion of a file erases the mappings that it has freed.

| Peak growth in units, with 80,000 extents on disks of 16 MiB | Without the guard | With it |
|---|---|---|
| Truncation | 11.2 | 0.7 |
| Hole punch | 4.8 | 0.7 |
| Purge | 7.9 | 0.6 |
| Deletion of 61,000 extents that alternate with those of another file | 13.9 | 5.4 |

The first version of the deletion erased only in a congested area, and had the peak of 13.9 too: an idle full area is not congested, and one batch of frees took it past 52 units.
It now also erases whenever the free sectors of a disk are less than twice its metadata.

**Cost:** in a congested area each step waits for a commit and for the space manager.

## Test

`FullFileSystemTest.TruncationFreesItsEarlierSteps`, `HolePunchFreesItsEarlierSteps` and `PurgeFreesItsEarlierSteps`, with the guard `removal_step_free`.
`DeletionErasesTheMappingsThatItHasFreed`, with the guard `deletion_step_erasure`.

That test first ended with a creation. After a change of the block server the creation gave ENOSPC, and `df` showed 0, although the metadata had shrunk by 18 units and 1 MB of data was freed. With status requests
in between it succeeded. The likely cause is that the freed space only repaid an overdraft of the balance, which was not confirmed. The test now asserts that the metadata shrinks by 16 units.

## Open

A live range of the region table takes about 14 bytes, and a mapping 10. So the last row of the table is a lasting growth of 4 bytes for each extent, until the other file is deleted or the region is compacted.
With 205,000 such extents it was 17 units. A shorter value in the region table would end that, but changes the disk format.
`DeletionOfManyInterleavedExtentsDoesNotExhaustTheMetadataSpace` is the expected failure.
