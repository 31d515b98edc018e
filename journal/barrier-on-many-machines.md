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

## 0.5.0 against the changes, on 253 machines

`5e99bc4a` alternated with `a87178f0`, which has the [order of the prefetches](order-of-queued-writes.md), the changes to [appends](append-lock-time.md), [opens](first-opens-and-connections.md) and [recoveries](recovery-steps.md),
and that priority. The probe wrote 135.8 MB/s on the median machine and 89.3 on the slowest. In each run, some machines lost 40 to 70% of their time to the hypervisor, and not always the same ones.
Only the first run of each kind with `a87178f0`, and the run with two faults, read their data back; all of it was right.

| GB/s, in the order of the rounds | `5e99bc4a` | `a87178f0` | Without relays |
|---|---|---|---|
| 128 ranks and a barrier, 457 GB | 11.7, 11.4, 12.6 | 11.0, 11.7, 14.2 | 12.5 |
| 128 ranks without a barrier | | 14.3 | |
| 4 ranks, 267 GB | 14.5, 15.4, 16.5 | 14.5, 16.6, 15.4 | 14.7 |
| Cold terrain, 72 GB | 15.6, 16.4, 13.1 | 15.9, 15.4, 16.4 | 16.0 |

**No gain shows beyond the spread, although the order of the prefetches had gained 15 to 19% on 33 machines.** The writes of a step now flow evenly at 20 to 26 GB/s, but then all wait 2 to 10 s for the last machine.
The target of 16 GB/s is missed. The median with a barrier is 0.82 of the one run without, where the target is 0.85. The last machines of a step were of two kinds:

| Last machine | Evidence | What could help |
|---|---|---|
| It loses 40 to 70% of its time to the hypervisor | Its core has a fifth to a half of the median speed, and it is idle for 10 to 30%. If it enters the step late, its writes are no extensions, so all 128 run at once, with log records of 100 ms behind 64 MiB of shards. | Less CPU time for each byte. Ranks cannot move. |
| It has the highest offsets | Its ranks queue in about ascending order, so 60 to 80 of its 384 writes need their own announcement to 252 watchers, whose slowest takes about 0.3 s. The machine is idle for half of the time. | `O_WRONLY` or `ftruncate`, which need no announcement. Only durable sizes may be announced, so one cannot cover the queue. |

One run of `a87178f0` for each fault, with 4 ranks. `SIGSTOP` stopped all daemons of a machine, so its peers got no reset, but its kernel still accepted connections.

| Stopped at 12 s | Longest call | Failed calls | Rate from 15 s later, against 22 GB/s before |
|---|---|---|---|
| The metanode's machine, with its manager | 5.3 s | 0 | 0.86 |
| That and the leader's | 6.3 s | 0 | 0.81 |

With the second fault and 128 ranks, `3aeb5b30` had [stalled for 9 s](dense-nodes-on-256-machines.md). The replays now took 0.7 s in place of 3.0.

## Where the time goes on 497 machines

One run of `a87178f0` for each column, and every byte was verified. The probe wrote 157.8 MB/s on the median machine, and 96.2 on the slowest. 0.5.0 did not run on these machines.

| | 4 ranks | 128 ranks and a barrier |
|---|---|---|
| Size; duration; rate | 2,139 GB; 84.4 s; 25.3 GB/s | 1,200 GB; 53.3 s; 22.5 GB/s |
| Limit at the probe's median machine; duration / limit | 27.3 s; 3.1 | 15.3 s; 3.5 |
| The same for its slowest machine | 44.7 s; 1.9 | 25.1 s; 2.1 |
| 50%, 90% and all of the machines had finished after | 75.4, 78.0, 84.4 s | The third step: 9.0, 9.3, 10.4 s |
| Write: p50; p99 | 0.12; 0.91 s | 3.9; 8.7 s |
| Append: p50; p99 | 0.14; 0.46 s | 2.9; 6.2 s |
| `open`: p50; p99 | 0.56; 1.1 s | 0.96; 2.0 s |
| Longest call; failed calls | 7.2 s; 0 | 12.8 s; 0 |
| **The mean machine until the 90% mark, % of its cores** | | |
| Computing: node; block server; ranks | 7.6; 6.3; 0.5 | 7.9; 4.5; 0.6 |
| Sending: the tunnel and other processes; kernel threads | 23.9; 12.0 | 18.0; 8.5 |
| Stolen; idle | 10.1; 41.6 | 10.8; 50.8 |
| Sent MB/s; share of the time with a busy disk | 64; 36% | 53; 19% |
| **The mean rank, % of its time** | | |
| In its write; of that, waiting for the size | 48.1; 6.5 | 29.1; 0.0 |
| In its own append; in the kernel's queue for it | 19.1; 27.5 | 0.5; 21.4 |
| Between calls, or at the barrier | 0.5 | 45.3 |
| **The last 49 machines:** stolen time; a slow core; waiting for others | 24; 0; 25 | 25; 4; 20 |

The cold terrain of 142 GB had 19.5 GB/s, and the read-backs 38.9 and 55.9. With 4 ranks, a machine wrote 51 MB/s, against 53 in the [run of 0.5.0 on 700 others](where-the-time-goes.md). So nothing suggests that 700 machines would now exceed 37.4 GB/s.

In a third checkpoint with 4 ranks, a writer's daemon was paused for 8 s. The longest call elsewhere took 4.4 s, and from 15 s after the pause began, the rate was 0.99 of the 34.4 GB/s before. A manager's machine was stopped later, but the checkpoint's role had left it
shortly before, so **the loss of the metanode was not measured at this size**. No call failed, and every byte was verified. That run had one write of 10.6 s, 20 s after the stop, and the run without a fault one of 7.2 s. Both came near the end, at a fill of over 60%, and were not traced.

## What stands in the way

| Obstacle | Measurement | What could remove it |
|---|---|---|
| The kernel runs a mount's appends in turn, and each has four round trips. | With the barrier, the median machine had written a step after 6.0 s, at 43 to 55 GB/s, and needed 3.0 s more for its appends. With 4 ranks, the ranks spent 47% of their time in appends. | [No exact design is left](append-lock-time.md#what-stands-in-the-way) that removes a round trip. A log for each node avoids the metanode. |
| The three spare nodes share two cores with a manager and the tunnel. | One lost 20 to 36% of its time to the hypervisor. A role moved up to four times in a run, that of the log also to a machine with ranks, where a commit and an announcement took 102 ms in place of 34. | More cores for the managers, and [fewer token requests](order-of-queued-writes.md). Neither was tried. |
| The slowest machine | The checkpoints took 1.9 and 2.1 times its limit. | Ranks cannot move. |
