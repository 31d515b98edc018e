# CPU time and wake-ups of the data plane

## Problem

With disks in memory, the daemons used 6.3 CPU s for each GB of a checkpoint from 16 mounts. The targets were 4 s/GB and 1.5 times the rate. **Neither is met:** the result is about
0.8 to 0.9 of that CPU time. On 64 virtual machines, the slowest were those whose hypervisor delayed every wake-up by 2 to 10 ms, so thread switches matter beyond their CPU time.

## Method

`gyrefs bench forecast` with 16 mounts and 6 block servers (4 + 2) in tmpfs, every byte verified. CPU time is that of all daemons. There were two machines, each with 32 virtual CPUs:
a *busy* Intel one with a load average of 60 to 200, and an *idle* AMD EPYC one, which became faster from run to run as its host backed its memory. Single runs differ by 10% on both.

## Each change by itself

Busy machine, in the order of the changes. Each row compares runs that alternated.

| Change | Checkpoint, CPU s/GB | Read-back | Context switches for each written GB |
|---|---|---|---|
| OpenSSL's Poly1305 | 5.09 to 4.41 | 3.29 to 2.63 | 48,000 to 47,000 |
| All socket waits on the event loop, and `SO_RCVLOWAT` | 4.35, 4.32 to 4.09, 3.71 | 2.54, 2.50 to 2.43, 2.16 | 48,000 to 32,000 |
| Shard writes with `vmsplice` | 4.18, 4.21, 3.90 to 3.88, 4.17, 3.86 | | Unchanged |
| `RWF_DSYNC` for up to two concurrent shard writes (2 mounts, a shared virtual disk) | Servers: 2.47, 2.51, 2.33 to 2.33, 2.36, 2.25 | | 47,000 to 44,000 |
| The worker that became idle last takes the next job (4 mounts, simultaneous clusters, means of 5 and 6 runs) | 4.44, 4.13 to 4.42, 4.08; rate 619, 698 to 654, 772 MB/s | 2.91, 2.55 to 2.79, 2.54 | 4% fewer |

The first three together, on the idle machine (`1ee0d8c5` before; four alternating runs, of which the first is cold):

| | Before | After |
|---|---|---|
| Checkpoint, MB/s | 1,112, 2,616, 2,863, 3,387 | 1,419, 3,111, 3,414, 3,094 |
| Its CPU s/GB | 10.47, 7.85, 7.11, 6.31 | 7.51, 6.11, 5.50, 5.86 |
| Read-back, MB/s | 4,698, 5,051, 5,008, 4,691 | 5,540, 5,195, 5,552, 4,918 |
| Its CPU s/GB | 4.08, 4.02, 3.97, 4.05 | 3.42, 3.52, 3.54, 3.68 |
| One write of 4 KiB, µs | 492, 462, 460, 482 | 472, 457, 473, 485 |
| One write of 128 KiB, µs | 1,572, 1,421, 1,366, 1,593 | 1,305, 1,193, 1,254, 1,187 |
| One write of 4 MiB, µs | 9,082, 8,066, 7,420, 7,054 | 7,970, 7,727, 8,628, 6,139 |

With FUSE requests of 1 MiB, as before Linux 6.13, the busy machine went from 6.75 and 6.22 to 4.50 and 4.81 s/GB (`f65ffabd` against `1a885c8c`, which has other changes too). Copying and comparing the
whole call from its caller takes 0.5 s/GB of that. An idle node grew from 26.5 to 29.8 MiB resident, of which 2.7 are the shared pages of libcrypto.

**The wait on the event loop.** The workers shared one Asio context, in which each event wakes two threads, and each packet of a shard was an event. The reply to a shard then
passed through a worker although it has 100 bytes. Now the loop reads every small frame, learns the size of a large one, and is woken once when it is complete. It runs one such transfer in each turn itself, so a lightly
loaded server needs no worker, and a busy one spreads the others.

**Poly1305** has a library context of its own, so a host's FIPS configuration cannot remove it. The codes are unchanged, and a test compares them with libsodium's.

## Options on the idle machine

`patches/data-plane-experiments.patch`, on `1a885c8c`, selects each with an environment variable. Three runs, in each of which the default ran first and last.

| Variant | MB/s | CPU s/GB | Verdict |
|---|---|---|---|
| Default, first; last | 2,143, 2,583, 3,139; 2,890, 3,019, 3,400 | 6.76, 6.25, 6.00; 6.30, 6.23, 5.88 | |
| No spinning | 2,670, 2,889, 3,314 | 6.42, 6.10, 5.90 | No gain |
| A pool of huge pages for buffers of 64 KiB to 2 MiB | 2,691, 3,084, 3,272 | 6.70, 5.84, 5.91 | No. jemalloc already reuses buffers, and releases them when idle. Page faults are 1% of the profile. |
| FUSE request pages stay resident, and are huge | 2,547, 3,098, 3,358 | 6.21, 5.80, 5.68 | Kept in part, which was not measured alone: up to 8 MiB stay, and the first MiB has small pages. |
| tmpfs transfers up to 768 KiB on the loop | 2,780, 3,185, 3,545 | 5.95, 5.69, 5.54 | Kept, with 576 KiB. It halves the switches of a read. Real disks gain nothing. |
| Narrow pieces of 2 MiB | 2,749, 3,068, 3,504 | 6.08, 5.73, 5.49 | No. An earlier series lost 13% for one rank, and wide stripes do not use them. |
| Shards are copied | 2,913, 2,807, 3,353 | 6.46, 6.45, 6.05 | `vmsplice` stays |
| Every transfer on the loop | 2,504, 2,252, 2,906 | 5.03, 5.59, 4.69 | No: 18% less CPU time, but a lower rate, and unbounded turns |
| Two workers | 3,139, 2,987, 3,496 | 5.78, 6.18, 5.58 | Within the noise |

On the busy Intel machine, transfers on the loop saved nothing for writes, and on two of its cores 5% at a lower rate. So their gain on EPYC is probably the traffic between its separate caches.
Several transfers in one job, or up to 1.7 MiB on the loop in each turn, gained nothing on the Intel machine either.

## The event loop's share of the transfers

With 2 mounts of 16 ranks each, the read-back of 4 GiB fell from 4,450 MB/s (`d6fd493`) to between 830 and 2,150 (`d3893dae`) on the idle machine. The runs above had one rank on each mount, and missed that.
One transfer in each turn bounds the length of a turn, but not the share of the loop's time: turns are otherwise short, so a busy mount copies in most of them. Each connection needs the loop for each frame, and waits meanwhile.
After a large transfer, the workers now run all others for four times its duration.

| Read-back on the busy machine | `d6fd493` | `d3893dae` | With the backoff |
|---|---|---|---|
| CPU s of the two mounts' event loops | 0.36, 0.32 | 0.88, 0.63 | |
| The same, in a later pair of simultaneous runs | | 1.12, 1.04 | 0.53, 0.45 |
| MB/s of that pair | | 761 | 1,004 |

The busy machine does not show the loss in its rate (1,229 and 1,081 against 1,411 and 1,206 MB/s), so this cause is inferred from the profile.

On the idle machine, the backoff (`ed74324c`) then alternated three times with `f65ffabd`, two runs each time, the first pair cold:

| MB/s | `f65ffabd` | `ed74324c` |
|---|---|---|
| Read-back, 2 x 16 ranks | 3,758 to 4,338 | 3,969 to 4,567 |
| Its checkpoint | 730, 824; 1,387, 1,112; 1,675, 1,470 | 1,632, 1,292; 2,321, 1,626; 2,454, 1,647 |
| Checkpoint; read-back of 2 x 1 rank | 792 to 862; 1,339 to 1,362 | 707 to 857; 2,227 to 2,267 |
| Read-back of the small regions below | 15 to 17 | 7 to 9 |

So the read-back is repaired. The second checkpoint on each cluster is slower than the 2,088 to 2,595 of `d3893dae`, in another series, so the backoff may cost the writers something.
The read-ahead of a writer's next extent made no prediction, and a mount read 1.04 bytes from the disks for each byte, against 1.01. The block servers' loops rose from 0.1 to 0.4 s with the tmpfs transfers, which have no such bound.

With 22 mounts of 32 ranks and regions of 200 to 300 bytes, the idle machine fell from 20 to between 9 and 15 MB/s. [The metanode was the limit](shared-mapping-fetches.md). The busy one gave 10.5 and 11.0 MB/s, with 15.3 and 12.0 CPU s. Both versions
send about one request to the metanode for each read (167,000 and 165,000), and fetched 0.8 and 1.5 million mappings.

## Wrong guesses

- The buffer pool had gained 6 to 8% in a prototype. Its switch also kept the FUSE pages resident, which seems to have been most of that.
- A first test of `vmsplice` ran at a third of the rate. It freed a shard once the socket had taken it, so the next piece could overwrite pages in flight. A shard is now kept until its reply.

## What remains

CPU s/GB in a profile of the idle machine, before the last changes (5.7 in all):

| Socket send; receive | Protocol code | Poly1305 | Wake-ups and polling | tmpfs | FUSE copy | CRC32C | Sector copy; coding |
|---|---|---|---|---|---|---|---|
| 0.96; 0.66 | 0.82 | 0.81 | 0.85 | 0.43 | 0.35 | 0.29 | 0.25; 0.10 |

The passes over the bytes alone take 3.9, so a target of 4 needs them to share a cache: one thread would copy, code, authenticate and send a piece while it is in its own cache. That needs connections which a worker
can write without the event loop, and a frame index that it can take itself.
