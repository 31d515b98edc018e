# Rebuild and repair around unreadable rows

## Problem

With `fault_tolerance = 1`, one corrupt sector and one stopped block server of the same stripe caused two faults.

- `status` reported the row as lost, although the stopped disk had the sector that completes it. The executor of a move replaced an
  unreachable source with zeros, so that the codec would reconstruct it, and the codec counted those zeros as evidence of a loss.
- The move failed on that row. The other rows of the region, up to 256 MiB, stayed without redundancy, and each pass copied them again.

The failure of the move was also all that protected the row: a finished move trims the old shard as soon as its disk returns.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Skip only rows that are certainly lost | Safe, but the region in the case above stays unprotected while the disk is down. |
| Skip every unreadable row | The trim destroys the last copy. |
| Split the region at the row | Extents name their region, so files would change, or each row range would need its own layout. |
| Finish the move, and suspend the trim in the trim queue | Readers, scrub and fsck would see two invalid sectors. `fsck --repair` would discard the row. |
| Finish the move, and list the old shard's rows in the layout | Chosen. |

Every user of the codec has the layout, so one line in `is_row_lost` covers readers, the mover and fsck. The executor describes its
zeroed source in the same way. A retained shard is in its disk's index and counters as an unverified shard, so the scheduler, the
backlog and the drain need no other state. Its restoration is an ordinary copy step from the old shard to the new one.

Details that the design needed:

- With more than `m` disks down, every row is unreadable, and a move would produce an empty shard. So a move needs `k` answers.
- A move skipped the valid sector of a row that other shards made unrecoverable. That was harmless while such moves failed.
- The verification of a replaced disk repeated for ever on a lost row too. It now finishes, so the end of a loss must cause another one.
- A narrowing drain cannot skip a row, because it encodes the bytes again. It verifies the one row that failed before each attempt.
  Waiting for a change of a disk instead would miss a link that heals, and a free of the row.

## fsck

| Fault | Cause | Change |
|---|---|---|
| In a compacted region, the copy of a lost row's readable rest failed with EIO | The reader rounded to logical payloads, which straddle two packed sectors. Applications got EIO for those bytes too. | A repeated attempt reads only the extent's own bytes. The first still reads whole payloads, which the data cache needs. |
| A lost packed row with only padding is never freed (found by reading) | No file range maps it. | The repair copies the byte that owns the padding. |
| The copy failed with ENOSPC on a full file system | The row is freed only after the copy. | The copy then goes into the block map. |

A reserve of rows for the repair would cost every cluster capacity, and a file system that is already full would lack it. Freeing the row
first would lose its readable bytes if the repair is interrupted. Rewriting the row in place would break the rule that a sector's contents
follow from its shard and row.

## Guards

| Guard | Why its test passed without it | Change of the test |
|---|---|---|
| `loss_source` | It delayed the step of one fixed block server, and so depended on the choice of the executor. | It runs once for each shard's server. |
| `packed_rows` | The narrower second attempt of a read now succeeds. | It also expects no repeated read. |
| `retained_shard` | The shard later moved back to its old disk, and the row was readable again, presumably from the trimmed sector. | It checks the allocation after the reconciliation. |
