# Any transaction could overdraw the disk log

Independent storage, feature and operator tests (model-labelled) [deadlocked a full file system](deadlocked-cluster-cannot-start.md) with calls whose [growth nothing had reserved](unreserved-metadata-growth.md).
The limit of 58 units for transactions should have stopped them with space left for a removal.

## Cause

A transaction can be larger than the free space, so a block server admitted one at a time beyond that limit. It did so at any level and for any transaction.
The permanent bytes therefore kept rising, at 30 to 100 transactions a second, until the log refused all writes.

## Fix

Beyond 58 units of permanent bytes, only a transaction with `allow_overdraft` is admitted. The metanode refuses unreserved growth at lower levels, so this limit is a second barrier:
a caller that still grows the metadata waits, and a removal elsewhere ends that wait.

| Rejected option | Reason |
|---|---|
| No overdraft at all without the mark | A rename can need 8 units for the copies of its pages. It would wait for ever in an area at 51 units. |
| Admit only transactions that shrink the metadata | An unlink and a step of a truncation both grow it first. |
| Mark only removals and replays | A flush holds the lock that the removal of its file needs. |
| Delay the frees that split a range of the region table | It would stall the pending frees of a cluster that 0.5.0 has filled. Not tried. |

The request's `MetadataUse` has one more value. Nothing changes below 58 units.

## Tests

`MetadataLevelTest.OverfullAreaAdmitsOnlyReclamations` fails without the guard `overdraft_limit`.
`simulate --fill-and-delete` is the random test. With the behaviour of 0.5.0, 3 of its first 12 seeds failed: one reached 59 units, and in two a call waited for 60 s.
With the fixes, none of 350 seeds reached 50 units. Two of the 100 with `--delays` met documented errors that the scenario did not expect at first: EXDEV for a link after
a scan had ended with ENOSPC, and EBUSY for the creation of a snapshot.

## Open

A live range of the region table can be up to 4 bytes larger than the mapping whose free has split it off, and its transactions are always admitted.
By computation, the purge of a million such extents could exceed the levels on disks of 64 MiB. An attempt to show it did not finish writing its 1.5 million one-byte overwrites in 8 minutes.

Seed 1259 of `--fill-and-delete --delays` reports a call of over 60 s, also without `overdraft_limit`, and no area exceeds 45 units in it. Its [cause](checkpoint-step-for-each-operation.md) is fixed.

With one of three disks down from the start, `df` stayed below 90% free for 60 s after all files were deleted, in 3 of 8 runs of a variant of `test_full_metadata_area_can_be_emptied`.
That is no bug, and the guess that the leader's estimate of the page quota caused it was wrong. After `long_disk_outage`, `df` counts only what the two other disks can store in 1 + 1 stripes.
An empty file system falls from 100% to 49% free 23 s after the kill, with or without a fill, and returns to 100% with the disk. The runs that failed were those whose fill took longer than that.
