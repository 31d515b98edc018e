# One node writing alone

## Problem

One rank with synchronous writes of 1-8 MiB reaches 35 to 39% of the disk roofline. The target is 70%.

## Profile

Temporary timers, on a loaded machine whose disk was shared. Milliseconds for each step of 4.7 MB on average, in
three runs of 1 GiB:

| Stage | Time |
|---|---|
| Whole step | 23.4, 26.9, 20.3 |
| Coding, sending, writing and syncing all pieces | 15.1, 18.4, 12.6 |
| Of that, until a piece is coded, including its wait for a worker | 0.6, 0.5, 0.4 |
| Token and log record | 1.9, 2.3, 1.8 |
| The step's separate header write, median | 2.0, 1.7, 1.8 |
| Remainder: the copy from the kernel, thread switches and the benchmark itself | 4.5, 4.6, 4.1 |

In `perf`, thread switches and wakeups have about a quarter of the samples, copies 11%, and coding with checksums 2%.

## Attempts

MB/s in three alternating runs:

| Variant | Rate |
|---|---|
| Default: pieces of 1 MiB, 4 workers | 201, 175, 237 |
| Pieces of 512 KiB | 200, 198, 231 |
| Pieces of 2 MiB | 218, 274, 227 |
| 8 workers | 155, 181, 211 |
| FUSE receive buffers stay resident after a smaller write | 202, 239, 259 |

Every range overlaps that of the default. In two earlier runs of 512 MiB, pieces of 256 KiB gave 184 and 183 against
223 and 228. We expected coding and sends to wait for workers, but they do not.

## Choice

No change. At the roofline rates of the quiet machine, the target allows 4.7 ms for a step. The copy from the
kernel takes 1.6 ms and the disk 3.3 ms, and they cannot overlap, because FUSE delivers a write in one piece.
That exceeds the target before the log record and the header write. Reaching it requires a write to return before
it is durable ([write-acknowledgement.md](write-acknowledgement.md)), or the kernel to split it, which ends its atomicity.

`splice` from `/dev/fuse` would let four threads share the copy from the kernel, for at most 1.2 of 8.7 ms. The prototype
could not be measured: a request must fit into the pipe, and a pipe above `fs.pipe-max-size` (1 MiB) needs
`CAP_SYS_RESOURCE`, which the test machine lacks, as many containers do.
