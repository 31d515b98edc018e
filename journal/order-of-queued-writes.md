# The order of queued writes

## Problem

With 128 ranks on a mount and a barrier after each step, 253 machines wrote 10 GB/s, against 20 without the barrier. All ranks of a mount then [queue for the kernel's inode lock](queued-writes.md), and each seemed to hold it for 85 ms.

## Profile

We expected several round trips for each write: its token, a second report of its time, and its announcement. The metrics of `0cf21e9c` show none of them. These are the mean milliseconds of one write under the lock.

| | Payload | Token | Log record | Size | Reports for 100 writes |
|---|---|---|---|---|---|
| 33 machines, 128 ranks: a mount in the middle of the file | 30 | 0.04 | 14 | 0.2 | 3 |
| The mount with the last ranks | 20 | 0.04 | 13 | 9 | 14 |
| Shaped network (below): a mount in the middle | 47 | 0.02 | 14 | 0.2 | 6 |

The times between the returns of a mount's writes show the cause. In the first third of a step they were 100 to 450 ms apart, and in the last third one round trip apart, with an idle link.
The prefetcher took the ranks in the order of their previous writes, and a barrier makes a new order. So the holder of the lock stored its own payload beside four payloads of later ranks, whose copies then exhausted `write_prefetch_size`.
A rank appends only after its write, so the mount's serial appends started late, and the step ended with a queue of them.

## Options

The kernel grants the lock in the order of arrival, but does not list the waiters.

| Source of the order | Verdict |
|---|---|
| The inspection that first finds a thread | 128 ranks block within 34 to 99 ms, and an inspection of all of them competes with them for two cores. Not built. |
| `se.exec_start` of `/proc/TID/sched` | It is the time at which the thread blocked, but on the task clock of its processor. Those clocks omit stolen time, and differed by up to 6 s on one machine. |
| That, corrected by the stolen time in `/proc/stat` | The remainders still differed by up to 190 ms. |
| **That, corrected by running the inspecting thread on the processor** | Chosen. A migration took 0.1 ms, and up to 6 ms on a saturated machine. It is made only if several writes are queued. |
| No order, but a hash in place of each copy, so that all payloads fit | The link would stay busy, but the appends would still start late. Not built. |

A wrong order costs only time, because a WRITE still compares its bytes with the copy.

## Measurements

`bench/shaped_network.py --machine-count 6 --round-trip 12 --link-rate 30 --switch-priority --ranks-per-mount 64 --step-barrier --size 200 --set 'write_prefetch_size="34MiB"' -- --min-region-size 512KiB --max-region-size 2MiB`,
with the script's minimum of 21 machines removed. A payload takes as long as on the virtual machines, and the copies can hold the same share of a step. The versions alternated, every byte was verified, and the load average was 110 to 220.

| | `0cf21e9c` | In the order of the lock |
|---|---|---|
| MB/s for each mount, including 0.8 s of opens | 17.6, 17.4, 17.0 | 20.2, 20.2, 19.9 |
| Utilization of the busiest link | 0.79, 0.78, 0.76 | 0.90, 0.91, 0.89 |
| Median write, s | 3.1, 2.9, 3.1 | 2.0, 2.0, 2.0 |
| Append: median; p99, ms | 65 to 68; 464 to 516 | 31; 137 to 217 |
| From the last write of a mount's step to its last append, ms | 43 to 405 | 13 to 44 |
| Prefetched, of the 189 writes of a mount that found the lock held | 147 to 160 | 189 |

On 33 virtual machines with 128 ranks and a barrier, two alternating runs wrote 2,660 and 2,909 MB/s, against 2,315 and 2,448. Four ranks without a barrier reached about 3,000 there.

These jobs were checked for a loss, on five machines of the shaped network, in MB/s for each mount. Records below 128 KiB are not prefetched, and were not run.

| | `0cf21e9c` | In the order of the lock |
|---|---|---|
| 4 ranks, no barrier | 17.3, 17.3, 16.9 | 16.4, 17.4, 16.7 |
| 32 ranks, no barrier | 19.1, 19.0, 18.7 | 19.0, 19.0, 19.1 |
| No delay, links of 2 GB/s, 16 ranks, no barrier: mean (worst) of nine | 332 (286) | 327 (276) |
| The same with a barrier | 271, 262, 292 | 302, 316, 312 |

## Fewer inspections: not merged

The slowest machines end each step, and are short of processor time. On the virtual machines, a node needs 3.2 to 3.4 s of it for each GB with 128 ranks and a barrier, and about 2.5 s with 4 ranks.
A rank that has written is inspected on a schedule of its own, and each such search costs two thread switches and a scan of all writers.

The runs had five shaped machines with 128 ranks, a barrier, and regions of 0.3 to 1.2 MiB. Real regions are six times larger, so their gain would be smaller.

| | MB/s for each mount | Processor time of a node, s |
|---|---|---|
| As merged | 17.6, 17.6, 18.6; 18.0, 18.0, 18.2 | 2.3 to 2.7 |
| No inspection of a thread that would be behind eight known writes | 16.8, 17.8, 16.5 | 1.3 to 1.8 |
| Such threads share one search in 64 ms, if they have written since those eight blocked | 17.8, 18.0, 18.1 | 1.3 to 1.7 |

The first variant lost the order late in a step. It probably read the block times too late: the processors' clocks drift by more than the 5 ms within which the ranks had blocked.

The second is [`patches/shared-prefetch-inspections.patch`](patches/shared-prefetch-inspections.patch), on `f56c3c3d`. It lacks a reliable test. The one in the patch hung in one of three runs, before any search for its idle threads.
Their `open` probably waited for the paused node, which was not confirmed.

## One token request for many writes: not merged

A prefetch already requests its token, so no write waits for one. But the token server gets a message for each write.
[`patches/batched-write-tokens.patch`](patches/batched-write-tokens.patch), on `f56c3c3d`, requests the tokens of the next 16 queued writes together. It has not been compiled or measured.
It does not join adjacent ranges, because a write would then wait for the holders of the other parts.

The second report of a time was left alone too: on the shaped network, a mount sent at most one in 256 writes.

## Tests

`tests/system/kernel/test_prefetch_order.py` queues eight ranks in the reverse order of their opens, with memory for two copies. It fails with the binary of `0cf21e9c`. `BlockTimeReaderTest` checks the conversion on each processor.
The simulator has no kernel, so it does not reach the prefetcher.

## What stands in the way

- **The mount with the last ranks.** Each of its writes that ends beyond all earlier ones needs an announcement before it returns, and holds the lock meanwhile. That was 14 to 18% of its writes, for 30 to 60 ms each.
  If its ranks arrived in strictly ascending order, it would be all of them. One announcement for the queue would need the size of a write that is not durable, and can still fail.
- **The appends.** A mount's ranks pass the log's lock one at a time, so a step takes at least as long as those appends.
- **The slowest machine** ends each step.
