# Exact sizes and modification times

## Problem

Three wrong results had one cause: only the writer knew of a dirty write. Each test of `test_size_publication.py` that checks a
result fails on `d6dd66b`.

| Result | Cause |
|---|---|
| libaio, io_uring, `sendfile`, `splice` and `copy_file_range` returned end of file after a remote extension | They stop at the kernel's cached size. It was refreshed once a second, and only for read-only descriptors. |
| `fstat` returned 38,501 for a file whose size was always a multiple of 1,000 | A size round read the writers at different moments. A extended after its answer, and B then wrote below the new end before its own. |
| An overwrite left the modification time unchanged until its flush, and `tar` then reported a changed file | A round asked only the writers at the end of the file. |

## Options for the size and the time

These were compared by counting messages. Only the last was built.

| Option | Verdict |
|---|---|
| Ask the writers again until two rounds agree | Does not terminate while the file grows: each new maximum needs its own confirmation. An atomic snapshot needs help from the writers. |
| Ask all writers for the time | 700 messages for each `stat`, at 100 per second from the benchmark's monitor, and as slow as the slowest node |
| Flush each extending write | [Measured earlier](metanode-updates.md): a quarter of the rate. It does nothing for the time of an overwrite. |
| Report every write, without a commit | Exact, but a lone writer pays a round trip after each log record |
| A token that permits unreported writes | Failover comes with it, but writers and observers are two shared classes, which read and write modes cannot express. It also adds a token request to each small file. |
| The token server stamps its grants with a time | A cached token sends no request |
| Reports, and delegations that a query recalls | Chosen. A lone writer sends one report for the file, concurrent with its first log record. A busy monitor causes no recall. |

The state of the metanode is volatile. Every writer and watcher pins the open token, so its holders are the list from which a
new metanode rebuilds, and no new token is needed.

A writer gets its delegation back after four reports, and not after a delay. A recall costs one call, so the total is
within a small factor of the better of the two modes at any ratio of writes to `stat` calls. In a forecast cycle with 500
writes and appends, the size rounds fell from 148 to 5.

Reports are not relayed. 8,500 per second are a fifth of the 40,700 committed updates that one metanode
[was measured to accept](metanode-updates.md#700-writers). 100,000 per second under a monitor would need the relays of the
appends, or would get delegations, because each writer is then faster than the monitor.

## Announcements

The kernel asks nothing, so every watcher needs a message for every new size. Only the batching is free.

| Option | Verdict |
|---|---|
| Announce a larger size in advance | `sendfile` returns zeros beyond the end |
| Announce while the log record is written | Would hide the whole latency, but the size never exists if the writer dies |
| The writer calls the watchers | Saves two hops, but each of 700 writers would call 699 nodes |
| The metanode announces the highest size, through relays | Chosen |

The commit "Add switches that compare ways to schedule size announcements" has the variants below, and the next one removes
them. 16 mounts with disks in memory, on a machine with a load average of 50 to 60. MB/s, median (worst) of five alternating
runs, and the CPU time of all daemons. The spread exceeds every difference in the first column.

| Variant | Checkpoint of 1 GiB | CPU s for the cycle | 47,008-byte records | CPU s | Reports, notices for 1,530 records |
|---|---|---|---|---|---|
| No announcements (the parent commit, wrong) | 1,512 (1,265) | 12.5 | 134 (79) | 5.0 | |
| One in flight | 1,486 (1,122) | 10.6 | 75 (57) | 6.7 | 1,470, 3,663 |
| The same, and a notice carries the last completed size (kept) | 1,579 (1,228) | 10.7 | 85 (56) | 6.6 | 1,385, 3,904 |
| That with up to four in flight | 1,558 (1,199) | 11.4 | 77 (63) | 6.6 | 1,417, 6,093 |
| That with a delay of 300 µs before each | 1,259 (1,069) | 11.2 | 70 (56) | 6.4 | 1,420, 3,321 |

An earlier series at a load average of up to 87, with 2 GiB and "one in flight", was worse: 1,228 (1,184) against 1,472 (1,332)
for the parent commit and 1,521 (1,408) for `d6dd66b`, at equal CPU time. An announcement waits for the slowest of 16 nodes to
be scheduled twice, so it suffers more from a run queue than a write does. Records with the log and the monitor gave 26 (24)
against 35 (35). Appends without a watcher gave 7,276 per second (5,303) against 7,151 (6,282).

The wrong guess was that ranks drift apart, so that only the leading one extends the file and the others write below an announced
size. But only the leader is delayed, so the others catch up, and 90% of the records then end beyond the size that their node
knows to be announced. The announcement acts as a barrier for each step. Large writes hide it, because other ranks use the
bandwidth meanwhile. Small records lose about a third, and no schedule recovers that: a step cannot be shorter than a write
plus an announcement. `O_WRONLY`, or an `ftruncate` to the final size, avoids the announcements.

The barrier does batch well. In `simulate --forecast-nodes 700`, 2,800 extending writes and 2,800 appends, with a
metanode failure, took 17 announcements: 284 calls from the metanode, 13,937 from relays, and 4,205 reports. With 2,000
nodes, 8,000 of each took 18 announcements: 736 calls from the metanode, 41,937 from relays, and 10,467 reports.

Real mounts on one machine, all with `O_RDWR`, two runs each, not alternating. The load average was 40 to 105, so the CPUs were
the limit, and the second column also has the other changes since `d6dd66b`. 8,500 writes per second from 700 mounts were not
reached there.

| Per second | `d6dd66b` | With announcements |
|---|---|---|
| Extending writes of 250 bytes, 300 mounts | 12,500, 12,900 | 9,100, 8,300 |
| The same, 700 mounts | 12,400, 9,200 | 7,000, 6,300 |
| Appends without a watcher, 700 mounts | 40,800, 41,100 | 35,700, 35,000 |

## Comparison on an idle machine

### Commit `154fcf9`

`d6dd66b` against `154fcf9`, both with `O_RDWR`, so the difference includes every change between them.

The first attempt had three pairs of runs with 4 GiB, and decided nothing. Its checkpoints had 1,614, 2,941 and 3,756 MB/s against
1,881, 3,181 and 3,303 in memory, and 702, 1,293 and 1,402 against 1,134, 1,382 and 527 on disk. The second had ten shorter pairs
([method](cycle-regression.md#cost-of-exactness)). Each cell is `d6dd66b` / `154fcf9`, which ran in that order. All
200 cycles were verified. The CPU time is that of the whole virtual machine, with the warm-up cycles.

| Pair | Disk: cycle, s | Disk: checkpoint, MB/s | Memory: cycle, s | Memory: checkpoint, MB/s | CPU time of both clusters, s |
|---|---|---|---|---|---|
| 1 | 3.08 / 3.14 | 1,307 / 1,263 | 2.24 / 1.82 | 2,241 / 2,700 | 398 / 368 |
| 2 | 2.99 / 3.00 | 1,330 / 1,320 | 1.54 / 1.60 | 3,465 / 3,134 | 321 / 333 |
| 3 | 2.99 / 2.94 | 1,337 / 1,340 | 1.49 / 1.63 | 3,609 / 3,152 | 323 / 338 |
| 4 | 3.13 / 3.07 | 1,267 / 1,265 | 1.56 / 1.66 | 3,400 / 3,090 | 329 / 332 |
| 5 | 3.02 / 3.08 | 1,312 / 1,275 | 1.50 / 1.63 | 3,529 / 3,158 | 311 / 330 |
| 6 | 2.96 / 2.87 | 1,335 / 1,384 | 1.58 / 1.58 | 3,536 / 3,250 | 317 / 318 |
| 7 | 2.77 / 2.97 | 1,429 / 1,331 | 1.45 / 1.60 | 3,677 / 3,304 | 302 / 326 |
| 8 | 2.91 / 2.96 | 1,373 / 1,346 | 1.46 / 1.54 | 3,658 / 3,340 | 309 / 328 |
| 9 | 3.07 / 3.07 | 1,284 / 1,297 | 1.48 / 1.65 | 3,598 / 3,110 | 324 / 346 |
| 10 | 2.94 / 3.13 | 1,376 / 1,262 | 1.58 / 1.67 | 3,394 / 3,060 | 326 / 349 |

Medians, with the worst run in parentheses:

| Measure | `d6dd66b` | `154fcf9` | Ratio of the medians | Paired ratios: median (second lowest to second highest) |
|---|---|---|---|---|
| Disk: cycle, s | 2.99 (3.13) | 3.04 (3.14) | 1.015 | 1.011 (0.980 to 1.066) |
| Disk: checkpoint, MB/s | 1,332 (1,267) | 1,309 (1,262) | 0.982 | 0.987 (0.932 to 1.011) |
| Memory: cycle, s | 1.52 (2.24) | 1.63 (1.82) | 1.071 | 1.060 (1.002 to 1.105) |
| Memory: checkpoint, MB/s | 3,532 (2,241) | 3,143 (2,700) | 0.890 | 0.903 (0.873 to 0.919) |
| CPU time of both clusters, s | 322 (398) | 332 (368) | 1.032 | 1.052 (1.005 to 1.070) |

The 95% interval of the mean paired ratio of the cycle is 0.99 to 1.04 on disk. In memory it is 0.97 to 1.11, so there the miss rests on the
medians and on the checkpoint rate.

The first pair was slow in memory for both versions, and is kept. In each of the other nine, the checkpoint in memory is slower, whereas
the terrain and the read-back take about the same time. That fits the announcements, but no run isolated them from the message checksums
and the other changes. The same comparison with `O_WRONLY` would.

### Commit `bb2f9da`

Figures are medians, with the worst run in parentheses.
The second series has disks in memory, and separates the causes. It alternated six times with `bb2f9da`. Each checkpoint figure of a run is
the mean of three cycles. Records are one 256 MiB checkpoint without the log, and the last rows are the mean of 1,000 calls from Python
in the root of one mount.

| Measure | `d6dd66b` | `bb2f9da` | Ratio of the medians |
|---|---|---|---|
| Cycle, s | 1.60 (2.24) | 1.65 (1.78) | 1.03 |
| Checkpoint, MB/s | 3,269 (2,139) | 3,013 (2,810) | 0.92 |
| The same with `O_WRONLY` | 3,305 (2,622) | 3,076 (2,933) | 0.93 |
| The same without the progress log and the monitor | 3,477 (2,802) | 3,372 (3,274) | 0.97 |
| 47,008-byte records, MB/s | 371 (228) | 250 (174) | 0.67 |
| The same with `O_WRONLY` | 346 (225) | 324 (242) | 0.94 |
| Create, µs | 740 (910) | 791 (938) | 1.07 |
| `stat`, µs | 180 (191) | 192 (235) | 1.07 |
| Open and close, µs | 246 (337) | 318 (384) | 1.29 |
| Rename, µs | 731 (783) | 776 (829) | 1.06 |
| `mkdir`, µs | 581 (726) | 647 (727) | 1.11 |
| `rmdir`, µs | 638 (806) | 1,147 (1,300) | 1.80 |

Of the checkpoint's 8%, about 4 come from the log and the monitor: each append is announced, and its position corrected. About 1 is the
announcement of the checkpoint's size, and the other 3 include the message checksums and the inspection of callers. Small records with `O_RDWR` wait for
an announcement in every step. The `rmdir` figure predates a change that [removes most of its cost](directory-entries.md#messages-to-the-token-server).

### Commit `2f666d2`

Ten pairs, with records and metadata calls added to each run ([method and medians](cycle-regression.md#cost-of-exactness)). Each cell is
`d6dd66b` / `2f666d2`, which ran in that order. All 200 cycles and 40 record checkpoints were verified.

| Pair | Disk: cycle, s | Disk: checkpoint, MB/s | Disk: records, MB/s | Memory: cycle, s | Memory: checkpoint, MB/s | Memory: records, MB/s | CPU time of both clusters, s |
|---|---|---|---|---|---|---|---|
| 1 | 2.89 / 3.02 | 1,424 / 1,315 | 170 / 139 | 2.33 / 1.89 | 1,843 / 2,704 | 237 / 176 | 446 / 434 |
| 2 | 2.77 / 2.85 | 1,429 / 1,423 | 175 / 159 | 1.42 / 1.64 | 3,728 / 3,310 | 352 / 251 | 356 / 404 |
| 3 | 2.77 / 2.92 | 1,452 / 1,366 | 192 / 156 | 1.47 / 1.55 | 3,526 / 3,347 | 358 / 268 | 366 / 402 |
| 4 | 2.91 / 3.12 | 1,407 / 1,274 | 196 / 141 | 1.47 / 1.62 | 3,603 / 3,170 | 396 / 258 | 367 / 424 |
| 5 | 3.01 / 3.07 | 1,302 / 1,286 | 180 / 145 | 1.51 / 1.60 | 3,488 / 3,257 | 356 / 256 | 366 / 408 |
| 6 | 2.94 / 3.02 | 1,350 / 1,335 | 166 / 133 | 1.43 / 1.65 | 3,718 / 3,142 | 364 / 219 | 357 / 420 |
| 7 | 2.91 / 2.84 | 1,394 / 1,401 | 168 / 161 | 1.50 / 1.56 | 3,515 / 3,330 | 330 / 267 | 366 / 393 |
| 8 | 2.70 / 2.96 | 1,504 / 1,336 | 178 / 150 | 1.44 / 1.54 | 3,653 / 3,325 | 375 / 265 | 355 / 406 |
| 9 | 2.92 / 2.79 | 1,365 / 1,419 | 178 / 151 | 1.45 / 1.60 | 3,657 / 3,211 | 350 / 278 | 369 / 405 |
| 10 | 2.75 / 2.88 | 1,437 / 1,392 | 183 / 152 | 1.45 / 1.58 | 3,622 / 3,317 | 390 / 273 | 361 / 405 |

The first pair was again slow in memory for both versions, and is kept. In the other nine, every cycle figure of `2f666d2` in memory
(1.54 to 1.65 s) is above every one of `d6dd66b` (1.42 to 1.51 s), so the miss is not noise. This series did not separate the causes.

## What the checks found

| Finding | Fix |
|---|---|
| The first announcement after a truncation could omit a write that was flushed during the recall, and so shrink a kernel's size below a returned write | The new generation starts from the durable size after the recall. Found by reading. |
| With clocks 2 s apart, the maximum of the times does not change when the slower node writes | The reply to a report has the committed change time, and the writer then has a later one committed. Stamping at the metanode would need a durable sequence number for each writer, to tell a report from the flush of the same write. |
| Two nodes that wrote alternately sent one report for each write, in 5 of 10 runs | A `stat` had cached a read token on the whole file, which each remote write revoked piece by piece. The first conflict now takes all of such a grant. |
| In 1 of 3,100 seeds, a write after `utimes` brought back a modification time that a `stat` had shown earlier | The write's clock was behind, and an explicit time is replaced by any other. The inode now stores the change time of the `utimes` as a lower bound. |
| A write that times out while its report is in transit would appear later | A write near its deadline obtains a delegation first. Doing that for every write would put a round trip before each log record. |

Three unit tests cut off a node that had the file open for reading, and expected a read or a truncation elsewhere to return at
once. That is now wrong by design, so they open the file without read access.
