# Disk I/O without io_uring

## Problem

RHEL 8 lacks io_uring, and RHEL 9 disables it by default, so no block server started there. A fallback beside io_uring would be a
second implementation that the developers' machines never run.

## Mechanisms

A small program with one event loop, on ext4 with `O_DIRECT`. Medians of three alternating runs of 1 s, load average 24 on 32 cores.

| Workload | io_uring | Linux AIO | Threads |
|---|---|---|---|
| 4 KiB read, depth 1, median µs | 67 | 64 | 93 |
| 4 KiB `RWF_DSYNC` write, depth 1, median µs | 156 | 142 | 179 |
| 4 KiB reads per second, depth 32 | 35,000 | 36,300 | 25,800 |
| 4 KiB `RWF_DSYNC` writes per second, depth 16 | 26,000 | 33,700 | 21,300 |
| 1 MiB writes per second, depth 8 | 1,144 | 923 | 1,026 |
| Time in submission, 1 MiB writes to tmpfs | 1% | 100% | 14% |

Threads cost two wake-ups. Plain AIO blocks the event loop whenever the file cannot be accessed asynchronously. With `RWF_NOWAIT` it
returns EAGAIN or EOPNOTSUPP instead, and a thread repeats the transfer, which is what io_uring does inside the kernel.

## On a cluster

An otherwise idle machine with 32 cores and Linux 6.18. Medians of six alternating runs, with the worst in parentheses.

| One node, caches off, operations per second | io_uring | Threads only (`7b7aef1`) | AIO and threads |
|---|---|---|---|
| 4 KiB random reads | 2,488 (2,119) | 2,008 (1,773) | 2,323 (2,179) |
| 4 KiB random writes | 1,225 (1,185) | 1,098 (906) | 1,260 (1,123) |

| Checkpoint of 16 nodes, MB/s | Disks | io_uring in the same series | Result |
|---|---|---|---|
| Transfers above 64 KiB on up to 64 threads | tmpfs | 3,081 (2,798) | 2,790 (2,376) |
| Writes to the page cache on one thread | tmpfs | 3,313 (2,614) | 3,280 (2,884) |
| Transfers above 64 KiB on threads | ext4 | 1,314 (1,177) | 1,203 (1,142) |
| All direct transfers through AIO | ext4 | 1,314 (1,177) | 1,327 (1,221) |

Two guesses were wrong. Threads looked as fast as io_uring for large transfers in the small program, and were meant to keep the pinning of
pages off the event loop, but they cost 8% on a cluster. And more threads made tmpfs slower: its writes take the inode lock, and
io_uring runs those of one file on one worker.

## Decision

AIO with threads behind it is within the range of io_uring in every measure, so it is the only implementation. Syncs and buffered
transfers use the threads on every machine, so both parts always run. A disk takes 128 of `fs.aio-max-nr`; if the kernel refuses that, all its
transfers use the threads. Up to 128 transfers and 64 syncs can be in progress. Raw NVMe devices were not measured.

## Virtual block devices

The md RAID1 and RAID10 of RHEL 9.7 pass `RWF_NOWAIT` to their members, and take the EAGAIN of a full member queue for a write error. A
busy block server thereby failed healthy members. The options were judged by reasoning.

| Option | Verdict |
|---|---|
| AIO without the flag | A full queue or a hung disk blocks the event loop, which renews the lease and detects hung disks. |
| Select by kernel version | Distributions backport both the defect and its fix. A probe would fail a member. |
| Threads only for md RAID1 and RAID10 | Needs a walk through partitions and LVM, and misses dm-raid, which uses the same code. |
| **Threads for every device below `/sys/devices/virtual/block`, and for files on one** | One `readlink`. It costs those disks what the tables above show for threads: 8% of the checkpoint, and 13 to 14% of 4 KiB operations. |
