# A truncation of many extents blocked its file, and a read of them took 1.9 KB for each

**Found by** an independent storage test, model-labelled. A truncation under a snapshot took 4 s for a million extents, and every call on the file waited for it, so it would reach the timeout near 14 million.
One read of 150 MB in 1.5 million extents took 2.8 GB of memory.

## Cause

The header only said that entries beyond the size remain. The size could therefore not rise before they were gone, and every lock of the inode ran all remaining steps.
`FileReader::read_mappings` started the reads of all extents at once, and the cached mappings were trimmed only at the start of a read.

## Options for the truncation

| Option | Result |
|---|---|
| Keep the format, and let only queries skip the steps | Rejected by reading. A `stat` commits the reported size, so it would have to run steps under its lock. A write after `O_TRUNC` would still wait for all of them. |
| Store the offset from which the entries are removed | Chosen. The size is then free, and `read_block_map` hides the rest in one place. |
| Switch to a new key range, and free the old one later | Not built. No write would wait, but it serves only a truncation to 0, and snapshots, fsck and the salvage would need two block maps. |

## Fix

See [large truncations](../../docs/internals/metadata-space.md#large-truncations). A read of more than 8,192 mappings proceeds in steps, and copies each into one buffer.

**Cost:** the header has one more field while a truncation is unfinished. After the first second, `df` and quotas show the space later than the call returns, as for a deletion.

| With 2 million extents on 3 disks, on a loaded machine | Time | Slowest `stat` of the file from another node |
|---|---|---|
| Read of 300 MiB, with a peak of 653 MiB in the daemon | 5.2 s | 0 s |
| `fallocate` of all holes | 15.3 s | 0.1 s |
| Hole punch of one half | 3.9 s | 0.1 s |
| Truncation of the other half, and then a write with `fsync` | 1.0 s and 0.0 s | 1.0 s |

The check with 10 million extents had 20 disks of 96 MiB, whose data and metadata areas were full. No call failed falsely, and fsck was clean.

| Snapshot | Calls | Space returned after | Slowest call of another node |
|---|---|---|---|
| No | `truncate` in 1.0 s, then `unlink` | At most 68 s | 0.3 s |
| Yes | `truncate` gave ENOSPC in 5.1 s, because its versions did not fit. `unlink` took 0.0 s, and `snapshot delete` 0.5 s. | In the background | 0.1 s |

## Tests

`UnfinishedTruncationTest` fails without each of the guards `truncated_mappings`, `truncated_snapshot_mappings` and `truncation_before_store`.
`FullFileSystemTest.SlowTruncationReturnsBeforeItsLastStep` and `ReadOfManyExtentsProceedsInSteps` assert counters that the earlier code does not raise.

## Open

- `fallocate` and a hole punch still take a time proportional to the entries of their range, and the deadline of a call does not move with its progress. By the rates above, they time out near 7 and 14 million extents.
- A write far beyond the offset of an unfinished truncation waits for the steps up to there.
- A read keeps about 200 bytes for each extent of its range, because its mappings are one atomic snapshot.

## The bound of the test with slow disks

`SlowTruncationReturnsBeforeItsLastStep` began with the bound of 2 units that holds on fast disks, then had 4, and failed with 4.6 after other changes had moved its schedule. Both were guesses, so the peak of the used bytes was measured,
in units above the full state, with disks that take up to 100 ms:

| Extents | 40,000 | 80,000 | 160,000 |
|---|---|---|---|
| The truncation within the call (`3aeb5b30`) | 7.0 | 5.0 | 3.8 |
| In the background | 5.0 | 5.2 | 3.7 |

The peak is temporary, does not grow with the extents, and is not from this change. The test now allows 7 units. `TruncationFreesItsEarlierSteps` keeps its bound of 2.

## EDQUOT after the return

An independent test, model-labelled, truncated a file of 4.5 million extents at a quota limit, and wrote it again. The write gave EDQUOT after 8 s, in 3 of 3 runs. The charge of the inode counts the entries beyond the truncation offset,
and a poll waits only 2 s for the cleaner. This is new with the background steps, which stay: before them, such a truncation blocked its file and could time out.

A member now reports the charges of its advancing truncations with its totals. If a refused request would fit without them, the leader says so, and the call asks again. The grants are computed as before, so no limit can be exceeded.

| Option | Result |
|---|---|
| Lower the charge at the commit | Rejected. The bytes beyond the new size are known only after a scan of their entries. |
| Let the poll wait for the cleaner | Rejected. One long truncation would delay the grants of all accounts. |
| Repeat the request | Chosen |

**Cost:** three fields of messages. A call that exceeds the limit also after a partial truncation gets its EDQUOT only when that has ended.
So that it does not get EIO instead, the wait ends once the call has less than half of `operation_timeout` left. The first version counted from the start of the wait, which ignored the time of the earlier polls. A single call that needs the bytes of a longer run of steps still gives EDQUOT; `WriteAtAQuotaLimitWaitsForALongTruncation` is the expected failure.

**Test:** `FullFileSystemTest.WriteAtAQuotaLimitWaitsForAnUnfinishedTruncation` gives EDQUOT without the guard `quota_truncation_wait`.
