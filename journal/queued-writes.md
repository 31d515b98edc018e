# Writes that wait for the kernel's inode lock

## Problem

The kernel takes a file's inode lock exclusively for a write beyond its cached size, and decides that before it waits. Ranks that extend one checkpoint therefore form a convoy:
a rank's next write starts beyond the size again, so a mount has one payload in flight, however many ranks it has. On 64 machines with 4 ranks each, a rank spent
60% of a write outside the daemon. On one machine, 2 mounts x 16 ranks reached 1,300 MB/s, and 16 mounts x 1 rank 2,840.

## Options

| Option | Verdict |
|---|---|
| Raise the cached size to the true size, or beyond it | [No gain, or a size that never existed](ranks-on-one-mount.md) |
| The size marker | The writes are parallel, but [five calls](../docs/compatibility.md#the-size-marker) become inexact. It needs a second watcher to start, and no `O_WRONLY` file gets it. It stays an option, and is compared below. |
| A node id for each writer | It [gained 3.4 to 4.8 times](not-merged/node-speed.md) together with other changes. But earlier descriptors show "(deleted)" in `/proc`, and inotify misses writes. Not built again: as an option it would add nothing to the marker. |
| Commit the write of a blocked thread before its request | Not built. The kernel has not yet checked `RLIMIT_FSIZE`, and the call can still fail. It is the only exact way to overlap the log records of small writes too. |
| **Store the payload of a blocked thread, and commit it at its request** | Chosen. No result can change, because the request's bytes are compared with the copy. |

A keyed hash in place of the comparison would need no memory for the copies. But it costs twice the processor time of `memcmp`, and the bound of 256 MiB holds 57 average regions.

The daemon cannot list the waiters of a lock, so it inspects the threads that have opened the file or written to it, and [derives their order](order-of-queued-writes.md). A thread that writes through an inherited descriptor is therefore prefetched from its second write on.

## Measurements

`bench/shaped_network.py --machine-count 22 --round-trip 3 --link-rate 40 --size 144 -- --min-region-size 256KiB --max-region-size 2MiB`, whose payloads take about as long as those of the virtual machines.
The figures are shares of the roofline for each run. The three settings alternated in one binary, every byte was verified, and the host had a load average of 80 to 490.

| Ranks on a mount | `write_prefetch_size = 0` | Default | Default, and `use_size_marker` |
|---|---|---|---|
| 4 | 0.66, 0.67, 0.61 | 0.77, 0.72, 0.80 | 0.75, 0.72, 0.78 |
| 32 | 0.61, 0.62 | 0.71, 0.74 | 0.74, 0.76 |
| 32, with `--step-barrier` | 0.58, 0.57, 0.62 | 0.62, 0.61, 0.67 | 0.66, 0.69, 0.68 |

So the default gains 1.1 to 1.2, and the marker adds at most 1.1 to that. With 32 ranks, the median append takes up to 1 s instead of 20 ms, because the ranks now queue for the log's lock.
8 ranks with a barrier and four slow links (`--slow-link-count 4 --size 72`, one run) reach 0.92 of the bound. 128 ranks were not measured.

On an idle machine with 32 cores and disks in memory, 2 mounts x 16 ranks alternated with the parent commit, in MB/s. That build had the first version of the prefetcher, and the [changes to the size queries](stat-during-extension.md).

| | Before | After |
|---|---|---|
| Without a barrier, two checkpoints on each of three clusters | 799, 927; 1,049, 1,435; 1,457, 1,593 | 1,643, 1,928; 1,609, 1,789; 1,731, 1,467 |
| With a barrier | 940; 1,108; 1,111 | 1,407; 1,345; 1,089 |

The target of 3,250 MB/s is missed. A write still took about 5 ms of its mount's serial time, which was not profiled.

On 253 machines with 4 ranks each, 9,028 payloads were prefetched and 2 of them were unused. The other writes ended below an announced size, or found the lock free. That run had no control without prefetching.

## What remains serial

Each write still passes the lock by itself: the kernel's copy, the comparison, the log record and, for the leading rank, the announcement of the size. So do the appends of a mount to the progress log.

Writes of 250 bytes have no payload to store, so they gain nothing. 22 mounts x 32 ranks spent half of such a write on its token and a third on its log record, on a machine with a load average of 170.
The target of 100,000 a second needs 220 µs for each write of a mount, which is less than one commit. It can only be met with the marker, or with a commit ahead of the request.

## Records of 47 KB, and of 250 bytes

[`patches/prefetch-medium-writes.patch`](patches/prefetch-medium-writes.patch), on `3f58fc79`, lowers the smallest prefetched write from 128 to 32 KiB. It alternated with `write_prefetch_size = 0` in one binary, with records of 47,008 bytes and
a load average of 120 to 180. The shaped network had 22 machines with 16 ranks each, and a round trip of 10 ms. The figures are MB/s for each machine, or for all of the 4 x 16 ranks on loopback.

| | Without | With |
|---|---|---|
| Shaped, `--step-barrier` | 1.1, 1.2, 1.1 | 1.6, 1.4, 1.5 |
| Its median write, ms | 282, 274, 280 | 189, 190, 193 |
| Shaped, no barrier (one run) | 3.2 | 3.9 |
| Loopback | 49, 53, 54 | 44, 65, 113 |

It is not merged. A write below 128 KiB can have an inline tail of up to a row, and its preparation holds the metadata reservation for that tail. In a nearly full area, the queued ranks could then hold the space that the owner of the inode lock needs. That is from reading.
The tail should be reserved only when the request arrives.

Writes of 250 bytes from 22 mounts x 32 ranks were profiled only on that busy machine, so the rate of 60,000 a second was not measured again, and nothing was changed for them.

- A mount had 8 writes in progress on average, and 3.4% of the writes sent a report. So most run in parallel below the cached size, while the mounts in the lead pass their ranks through the lock one by one.
- The token took 60% of a write, twice as long as its log record. A node has one token call in flight, so a request usually waits for two round trips. A second call in flight would carry only the second request of a burst.
- The nodes' profile is flat: 12% in thread switches, 11% in sends, and 8% in the read of the caller's stack, which this kernel's offset defect requires.
- `use_size_marker` gave 23,600 writes a second against 10,300 (one run each).

Two designs are untried. The prefetcher could request only the token of a queued small write, which would shorten the serial part by over half. Or a node could send such writes to the metanode in one batch, like appends, with no token and no log record of their own.

## Wrong guesses

- The first version stored up to 32 MiB at a time, which is 1.6 s of a link of 20 MB/s. We blamed that for the loss with 32 ranks, and limited it to four writes. That did not remove the loss, whose causes follow. The limit stays, unmeasured.
- Before [the packet classes](packet-classes.md), prefetching only moved the wait from the write to the append, which then queued behind a full link: 0.48 of the roofline became 0.55, and the median append went from 77 to 285 ms.
- A write below the size of an earlier one seemed to be no extension. But the kernel chooses the lock mode before the wait. So a queue that took over 1 s to drain lost its payloads, and stored them again:
  0.43 of the roofline with 32 ranks and a barrier, which was worse than no prefetching. The runs with 4 ranks had not shown it. The fix alone gave 0.53.
- The inspections backed off with a thread's idle time. After a barrier, that found the first ranks of the queue last. Restarting the delay at a new burst gave 0.62.
- The first system test paused a node and then started a process. That closed the inherited descriptors, and the FLUSH on the paused mount blocked the test.
