# 128 ranks with a barrier on separate machines

## The questions

1. A round trip takes 2 ms between idle machines and 12 ms during a checkpoint, and an append needs three or four in a row. Is that delay a queue behind the writer's own shards,
   which a window could remove, or the wait for a core? The shaped network has priority queues and no tunnel, so it cannot tell. 36 machines are enough for full stripes.
2. Where does the time of `gyrefs bench forecast --ranks-per-mount 128 --step-barrier` go? That job had half the rate of one without a barrier on 253 machines, and was never profiled.
3. Do the changes that follow gain against 0.5.0 on the same 253 machines, and what do they reach on 700?
4. At most 500 machines were available. Does the job with 128 ranks run without an error on twice as many as before, and does the rate return after a fault there? On 700 it had not, unlike on 253.

## Method

`bench/scale_out.py series`, as in [scale](../docs/scale.md#method): virtual machines of two cores with a node and a block server of 7,500 MiB, and three more with a manager and a spare node. Their speeds differ by up to a factor of 2,
and all traffic passes through a user-space tunnel on the same cores. Each checkpoint had a new cluster. Beside it, a manager's machine sent a UDP datagram to one of the others every 20 ms, to measure the round trip.

## Where the time went before the changes

One run of `0cf21e9c` on 253 machines, with 128 ranks, a barrier and three steps. Every byte was verified. The probe wrote 136.3 MB/s on the median machine, and 90.6 on the slowest.

| | |
|---|---|
| Size; duration; rate | 457 GB; 35.2 s; 13.0 GB/s |
| Limit at the probe's median machine; duration / limit | 13.3 s; 2.7 |
| The same for its slowest machine, for which a barrier waits | 19.9 s; 1.8 |
| 50%, 90% and all of the machines had finished the second step after | 8.3, 9.0, 11.2 s |
| Write: p50; p99 | 6.0; 8.6 s |
| Append: p50; p99 | 0.7; 2.6 s |
| `open`: p50; p99 | 0.28; 0.65 s |
| **The mean machine, % of its cores** | |
| Computing: node; block server; ranks | 9.6; 5.6; 0.6 |
| Sending: the tunnel and other processes; kernel threads, which also serve the disk | 22.6; 11.9 |
| Stolen; idle | 10.4; 40.0 |
| Sent MB/s; share of the time with a busy disk | 59; 34% |
| **The mean rank, % of its time** | |
| In its write, nearly all in the queue of the kernel's lock | 45.5 |
| In its append, and in that queue | 7.0 |
| At the barrier | 45.8 |
| **The holder of the lock, mean ms** | |
| A write: the rest of its payload; the token; the log record; the size | 24.4; 0.0; 21.8; 0.6 |
| An append: relayed (84% of them); direct | 44; 69 |
| At the metanode: queue; commit; announcement | 4.5; 22.6; 14.3 |

Two things stood out.

- **The writes of a step ended late.** The mean mount finished about 10 a second at first, and 40 a second at the end, with an idle link. The holder of the lock waited behind the prefetches of ranks far back in the queue. So the mount's serial appends started late too.
- **The same three machines were last in every step,** by 2 to 3 s. They lost 29 to 41% of their time to the hypervisor, had about half of the median core speed, and were idle for 13 to 22%. Placement by load had already moved most shards away from them.

We had expected the token and the size to hold the lock, and they took under 1 ms.

## A window for the shards, rejected

The tunnel is one thread with one queue, and ignores [packet classes](packet-classes.md). So the round trip under load is mostly the wait behind the machine's own burst of shards:
[`patches/shard-window.patch`](patches/shard-window.patch), on `0cf21e9c`, bounds their bytes in flight, and shortens every message. But the rate falls, because a slow server's reply holds its part of the window.

| Machines, job | Window | GB/s | Mean round trip, ms | Append in the daemon, ms |
|---|---|---|---|---|
| 33, 128 ranks and a barrier | None; 2 MiB | 2.40; 2.39 | 8.6; 4.4 | 29; 16 |
| 33, 4 ranks | None; 2 MiB | 3.11; 2.76 | 7.4; 4.4 | 24; 18 |
| 33, 4 ranks, relays forced, two runs | None; 3 MiB | Equal | 4.8, 5.3; 5.0, 4.6 | 40, 37; 29, 25 |
| 253, 128 ranks and a barrier | None; 3 MiB | 13.0; 11.4 | 9.2; 5.5 | 44; 45 |
| 253, 4 ranks | None; 3 MiB | 15.9; 14.6 | 6.8; 4.8 | 48; 51 |

The rows are single runs unless they say otherwise. A fixed window would also cap a fast network, and an adaptive one could gain no more than the best fixed one. CUBIC in place of the machines' BBR gave 3.17 against 2.90 GB/s in one pair on 33 machines, which is within the spread of equal runs.

## The block server's disk threads

A log record took 12 to 22 ms at a median round trip of 4 ms, and a block server's event loop waited for a core four times as long as it ran. The disks of these machines are on a loop device, so each write and sync also
[passes through a thread](disk-io.md#virtual-block-devices), which needs a core twice. 33 machines with 4 ranks, three alternating rounds of one binary, GB/s:

| Variant | Runs | Mean payload time, ms |
|---|---|---|
| `0cf21e9c` | 3.10, 3.26, 3.11 | 73, 62, 66 |
| `c193c7b2` | 3.12, 3.28, 3.26 | 73, 68, 68 |
| **Its disk threads have the event loop's priority** | 3.38, 3.41, 3.37 | 56, 57, 60 |
| Linux AIO in place of those threads, which is unsafe on md devices | 3.19, 3.31, 3.28 | 62, 71, 51 |
| All shard writes share their syncs | 3.14, 3.38, 3.22 | 71, 68, 67 |

The priority gains 3 to 8%, and applies only to direct I/O, whose threads copy nothing. A disk that uses AIO gains only for its syncs. We had aimed at the log record, but that fell by only about 1 ms; the gain came from the shards.
[`patches/disk-thread-experiments.patch`](patches/disk-thread-experiments.patch), on `c193c7b2`, has the three variants.
