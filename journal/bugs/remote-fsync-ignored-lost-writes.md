# `fsync` on another node ignored lost buffered writes

Node 0 wrote 40 blocks of 8 KiB to a buffered file, and was killed or paused. `fsync` on node 1 waited for the recovery and returned 0, and the next read gave EIO (2 of 2 runs).
A job in which one rank calls `fsync` for all would then have deleted its previous checkpoint.

`fsync` acquired a read token on the whole file, and took that as proof that every writer had synchronized. The replay of a dead writer's log releases its tokens too, after it has marked the intent as lost.
Only the writer's own node knew of a loss. The simulator had the same assumption: its check exempted the writes of ended incarnations from an `fsync`.

| Option | Assessment (by reading; only the last was built) |
|---|---|
| Scan the block map in each `fsync` | No new state, but the cost is proportional to the file, on each node. |
| Count the losses in the inode, and compare with the count at `open` | A rank that opens the file after the recovery and calls `fsync` gets 0 for lost bytes. |
| Count the lost bytes in the inode | Chosen. `fsync` returns 0 only if the file has no lost range, whenever it was opened. |

The block map maintains `Inode::lost_bytes` with `allocated_bytes`, and a salvage recomputes it. Only buffered files count, because a file of an older disk format may have uncounted lost ranges.
`fsync` reads the value with one request for an empty range of the block map. If it is above 0, the node flushes its own writes, which may have replaced the range, and asks again.

The costs are one round trip to the metanode for each `fsync` of a buffered file (not timed), and that `fsync` fails until all lost ranges are overwritten or truncated, including their holes.

Tests: `BufferedWriteTest.FsyncOnAnotherNodeFails*`, with the guard `remote_loss_report`. `simulate --buffered` no longer has the exemption.
