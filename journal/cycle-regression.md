# The speed of the forecast cycle after the exactness changes

## Problem

At `2f666d2`, a cycle with disks in memory took 1.10 times as long as at `d6dd66b`, and 47,008-byte records reached 0.73 of its rate
([series](exact-sizes.md#commit-2f666d2)). Nothing had been profiled. The suspects were the disk threads that replaced io_uring, the
shard allocator, frame checksums, size announcements, and the packer's row size.

All figures are from otherwise idle virtual machines with 32 cores and a shared host, with 16 nodes and 6 block servers. In series A to D,
one cluster for each variant ran at the same time, and the benchmark visited them in random order. A temporary environment variable
selected each variant, and none was committed. Only figures of one series compare.

## Causes

Series A removes one mechanism at a time. Medians of four cycles and three record checkpoints, in memory. The host delayed the virtual
CPUs by 240 s during A and B, and the disk files were not yet resident, so the checkpoint column exaggerates the loss.

| Variant | Checkpoint, MB/s | Append p50, ms | Records, MB/s | Records: CPU s of nodes, of block servers | Records: context switches |
|---|---|---|---|---|---|
| `d6dd66b` | 2,558 | 3.6 | 242 | 9.3, 10.0 | 410,000 |
| `0399850` | 1,762 | 6.3 | 169 | 14.8, 12.4 | 610,000 |
| Without announcements (wrong: the monitor stops at its first stale `stat`) | 2,728 | 4.7 | 212 | 10.8, 11.9 | 490,000 |
| Without the server's check of sectors and the correction of the append position | 1,832 | 3.9 | 171 | 14.6, 12.0 | 628,000 |

- **Announcements** are most of the loss of records. There are over four for each step of 16 writes, so over four notices for each
  write. The probable reason is that a rank whose write sets no new maximum does not wait, and catches up until it sets one too.
  An announcement took 0.5 to 1.6 ms at the median. On disk, the nodes spent about 200 µs of CPU time more for each notice, a third
  of it in user space.
- **Disk threads.** Waking one (`pthread_cond_signal`) was 12% of the samples of a block server's event loop during records in memory.
- **The correction of the append position** is most of an append's added latency.
- **The server's check of sectors** is 4% of the checkpoint's samples on a host that lacks the fastest CRC32C instructions. It costs 2.6
  times the sender's pass over the same bytes.

## Options

Records in MB/s, median (range) of four runs.

| Change | Series | Without | With | Kept |
|---|---|---|---|---|
| The event loop copies up to 256 KiB of a file in tmpfs itself, and skips its syncs | B | 229 (205 to 244) | 284 (158 to 288), and 33% less CPU time on the block servers | Yes |
| The same, three runs on new clusters | D | 205 (193 to 209) | 197 (192 to 220), and again 33% less | |
| The same with a limit of 128 KiB | D | 205 | 204 (199 to 220), and 17% less | No |
| No zeros ahead of small writes in tmpfs | C | 279 (271 to 291) | 278 (263 to 295), and 7% less | Yes |
| The announcer yields once before it reads the size | B | 229 | 224 (210 to 243) | No |
| Two announcements in flight | C | 278; on disk 140 (132 to 161) | 281 (271 to 296); on disk 149 (135 to 160) | No |
| Workers send a turn of more than 4 connections, instead of 16 | B | 229 | 199 (109 to 222) | No |
| The event loop always polls for 1 ms | B | 229 | 273 (156 to 305), and 75% more CPU time on the nodes | No |
| It polls for 200 µs even after a long wait | C | 278; on disk 140 | 300 (284 to 310); on disk 146 (135 to 159) | No |
| The same | D | 197 | 195 (192 to 219) | |

The last option gained in one series of two, and nothing in the cycle. Its cost for a lightly loaded node was not measured.

In B the event loop wrote even while a disk thread was busy. It now leaves such a write to a thread, because it would wait for the inode lock.
The change does nothing for a disk on a device, where AIO needs no thread.

The packer's row size is now computed once for each disk table. It was in no profile's top entries, and its gain was not measured.

Series D also ran up to twelve cycles for each variant, on disk files of which two thirds had been made resident first.

| Variant | Cycle, s | Checkpoint, MB/s | Append p50, ms | CPU s of block servers |
|---|---|---|---|---|
| `d6dd66b` | 1.67 (1.44 to 2.87) | 3,202 | 2.2 | 11.6 |
| All transfers on disk threads | 1.62 (1.54 to 2.58) | 3,226 | 4.3 | 11.1 |
| Up to 256 KiB on the event loop | 1.66 (1.51 to 2.35) | 3,258 | 4.5 | 9.9 |

So the change saves CPU time in a cycle, but no wall time that this series can show. There the cycle equals that of `d6dd66b`, which it
does not when the cycles run back to back on a new cluster (below). That difference is unexplained.

### Not built

| Option | Reason |
|---|---|
| `NOTIFY_STORE` on the event loop | The kernel locks a page after it has raised the size. A reader can take that page first, and wait for the event loop. |
| Announce during the log write | A `stat` whose reply the kernel drops would show a size that never exists if the writer dies. |
| Give idle watchers a size that is too high | Every `stat` would first need the agent to lower it, which concurrent writes can prevent for seconds. |
| Prefetch the next sector before its CRC32C | From memory, 4.5 became 6.2 GB/s with ISA-L's SSE code, and 11.1 became 11.8 with its AVX-512 code. That is at most 1% of the checkpoint's CPU time. |

### Wrong guesses

- The shard allocator was suspected of touching more new pages of tmpfs, which is expensive in a virtual machine. After five cycles, 6,238 MiB
  had been written, against 6,944 MiB at `d6dd66b`. The first write of a page does cost both versions time in their first three or four cycles.
- The checkpoint in memory was thought to be limited by the CPUs. The daemons use about 15 of the 32 cores during it.

## Result

Nine pairs after one warm-up pair, with the [published method](#cost-of-exactness). Each cell is `d6dd66b` / `7febe38`,
which ran in that order. All cycles and record checkpoints were verified.

| Pair | Disk: cycle, s | Disk: checkpoint, MB/s | Disk: records, MB/s | Memory: cycle, s | Memory: checkpoint, MB/s | Memory: records, MB/s |
|---|---|---|---|---|---|---|
| 1 | 2.85 / 2.79 | 1,393 / 1,420 | 183 / 153 | 1.43 / 1.52 | 3,717 / 3,459 | 365 / 299 |
| 2 | 2.79 / 2.86 | 1,465 / 1,416 | 190 / 147 | 1.40 / 1.55 | 3,790 / 3,462 | 327 / 307 |
| 3 | 2.98 / 3.01 | 1,326 / 1,291 | 174 / 140 | 1.45 / 1.56 | 3,629 / 3,395 | 370 / 303 |
| 4 | 3.06 / 3.08 | 1,318 / 1,309 | 162 / 142 | 1.41 / 1.64 | 3,739 / 3,266 | 355 / 290 |
| 5 | 3.05 / 3.04 | 1,336 / 1,310 | 170 / 155 | 1.55 / 1.64 | 3,386 / 3,307 | 353 / 288 |
| 6 | 2.66 / 2.65 | 1,514 / 1,501 | 188 / 158 | 1.39 / 1.50 | 3,702 / 3,518 | 366 / 328 |
| 7 | 2.70 / 2.80 | 1,496 / 1,452 | 179 / 146 | 1.45 / 1.54 | 3,611 / 3,443 | 393 / 329 |
| 8 | 2.74 / 2.81 | 1,492 / 1,419 | 179 / 149 | 1.46 / 1.50 | 3,618 / 3,526 | 382 / 314 |
| 9 | 2.73 / 2.76 | 1,470 / 1,482 | 190 / 145 | 1.44 / 1.50 | 3,556 / 3,531 | 381 / 315 |

In memory, the cycle went from 1.10 to 1.07 times that of `d6dd66b`, and records from 0.73 to 0.84 of its rate. The target of 1.05 is still
missed. An earlier series of five pairs on a busier host gave 1.03, with 1.04 and 1.05 in its two undisturbed pairs. The phases in memory:

| Measure | `d6dd66b` | `7febe38` | Ratio of the medians | Paired ratios |
|---|---|---|---|---|
| Terrain, s | 0.312 (0.304 to 0.343) | 0.327 (0.313 to 0.354) | 1.05 | 1.03 (0.99 to 1.13) |
| Checkpoint, s | 0.605 (0.579 to 0.648) | 0.634 (0.621 to 0.672) | 1.05 | 1.05 (1.01 to 1.14) |
| Read-back, s | 0.414 (0.393 to 0.442) | 0.449 (0.441 to 0.485) | 1.08 | 1.09 (1.04 to 1.19) |

The read-back loses as much as the checkpoint, and has not been profiled on an idle machine. It comes next, and then the number of notices
for each write.

## Cost of exactness

The target is a verified forecast cycle within 5% of `d6dd66b`. It is **met on disk** (1% slower). With disks in memory it is
**missed** (7%). Figures are medians of nine runs, with the range in parentheses.

| Measure | `d6dd66b` | `7febe38` | Ratio of the medians | Paired ratios |
|---|---|---|---|---|
| Disk: cycle, s | 2.79 (2.66 to 3.06) | 2.81 (2.65 to 3.08) | 1.01 | 1.01 (0.98 to 1.04) |
| Disk: checkpoint, MB/s | 1,465 (1,318 to 1,514) | 1,419 (1,291 to 1,501) | 0.97 | 0.98 (0.95 to 1.02) |
| Disk: records, MB/s | 179 (162 to 190) | 147 (140 to 158) | 0.82 | 0.83 (0.76 to 0.91) |
| Disk: CPU time, s | 143 (135 to 154) | 159 (151 to 175) | 1.11 | 1.10 (1.09 to 1.15) |
| Memory: cycle, s | 1.44 (1.39 to 1.55) | 1.54 (1.50 to 1.64) | 1.07 | 1.07 (1.03 to 1.16) |
| Memory: checkpoint, MB/s | 3,629 (3,386 to 3,790) | 3,459 (3,266 to 3,531) | 0.95 | 0.95 (0.87 to 0.99) |
| Memory: records, MB/s | 366 (327 to 393) | 307 (288 to 329) | 0.84 | 0.82 (0.82 to 0.94) |
| Memory: CPU time, s | 169 (165 to 182) | 173 (170 to 187) | 1.02 | 1.02 (1.00 to 1.11) |

The versions alternated on an otherwise idle virtual machine with 32 cores and Linux 6.18, whose host is shared. Each run had a new cluster
with default settings in `/dev/shm`, and then one in `/var/tmp`. Its cycle and checkpoint figures are the mean of four cycles after one
warm-up cycle. A cycle is the wall time of the whole benchmark command. Records are one further checkpoint of 47,008-byte writes. Every
byte was verified. The CPU time is that of the whole machine, from the start of a cluster to its end.

Both versions opened the checkpoint and the terrain with `O_RDWR`, for which `d6dd66b` needs a change of the flags in
`src/bench/forecast_worker.cc`.

```sh
gyrefs cluster up DIR --nodes 16 --disk-size 2GiB
for seed in 1 2 3 4 5; do time gyrefs bench forecast DIR/mnt/* --size 2GiB --seed $seed --json; done
gyrefs bench forecast DIR/mnt/* --size 256MiB --terrain-size 0 --no-log --min-region-size 47008 --max-region-size 47008 --seed 6 --json
gyrefs cluster down DIR
```

Small records with `O_RDWR` wait for the announcement
of each new size to all 16 nodes. The cycle loses about 30 ms each in the checkpoint and in its read-back.

Metadata calls were last measured at `2f666d2`, in ten runs. Each is the mean of 1,000 calls from Python in the root of one mount, with
disks in memory.

| Measure | `d6dd66b` | `2f666d2` | Ratio of the medians | Paired ratios |
|---|---|---|---|---|
| Create, µs | 746 (686 to 853) | 783 (678 to 899) | 1.05 | 1.04 (0.88 to 1.19) |
| `stat`, µs | 176 (144 to 233) | 197 (185 to 264) | 1.12 | 1.14 (0.84 to 1.71) |
| Open and close, µs | 256 (220 to 323) | 313 (293 to 397) | 1.23 | 1.24 (1.03 to 1.66) |
| Rename, µs | 734 (671 to 819) | 822 (754 to 887) | 1.12 | 1.12 (1.00 to 1.32) |
| `mkdir`, µs | 645 (596 to 678) | 690 (646 to 823) | 1.07 | 1.06 (1.01 to 1.32) |
| `rmdir`, µs | 682 (579 to 801) | 871 (780 to 1,069) | 1.28 | 1.28 (1.13 to 1.52) |
