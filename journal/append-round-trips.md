# The round trips of an append

## Problem

On 64 two-core machines, a rank's append to the shared log took 16 ms at the median, 30 ms on the slowest machines, and 44 ms with four ranks on a mount, whose appends
the kernel runs one at a time. On 253 machines, `d6fd493` needed 50 to 80 ms, of which 33 ms were the confirmation that request leases have since replaced.

The minimum is two round trips: the request, and the commit. `AppendPipelineTest` counts them in virtual time: 12 nodes append with random pauses of up to 20 ms, only
messages take time, and a monitor calls `stat` and reads the new records every 10 ms. A monitor that reads as `tail` does asks for bytes beyond the end.

| Mean round trips of an append | No monitor | One monitor | One that reads as `tail` does | One of each |
|---|---|---|---|---|
| Before (`f65ffabd`) | 2.49 | 3.46 | 5.32 | 5.50 |
| Only overlapping commits | 2.06 | 3.50 | 4.65 | 4.63 |
| Only the role on the watcher | 2.49 | 2.49 | 2.53 | 5.50 |
| Both | 2.06 | 2.12 | 2.12 | 4.63 |
| Both, pauses of up to 340 ms | 2.04 | 2.05 | 2.05 | 4.80 |
| Both, pauses of up to 4 s | 2.78 | 3.81 | 5.00 | 5.90 |

## Overlapping commits

A batch held its write pin until it was durable, so an append waited for half of the previous commit on average.

| Question | Chosen | Rejected |
|---|---|---|
| What keeps readers from an append that is not durable? | Nothing new. Mappings and sizes come only from the metanode, which already waits for durability before it answers. The pin ends when the batch is applied. | Narrowing the pin to the batch's bytes, as in [an earlier design](not-merged/commits-in-flight.md). It needs a new operation on pins, and a mutex around it. |
| When does the next batch start? | After a quarter of the last commit's latency, because the log has four blocks in flight | At once: a burst takes all four, and the next append waits for a whole commit. A fixed interval suits only one round trip time. |
| And on a fast disk? | Below 1 ms, after the previous commit, as before. That needs no timer. | |

A writer can now get the token of an append that is then lost with its metanode. That append had not returned, and its repetition follows the write
(`WriteTakesTheTokenOfAnAppendThatIsThenLost`).

With a monitor, the overlap alone gained nothing: the appends then waited for the previous announcement instead.

## The monitor

An append returns only when each watcher's kernel has the size, which is a third round trip. A read beyond the end also takes the token from the metanode.

| Option | Result |
|---|---|
| Announce during the commit | Not built. A kernel would have a size that a crash can undo, and `lseek(SEEK_END)` shows that size. |
| The watcher acknowledges to each sender | Not built. It saves half a round trip, for one more message for each append. |
| The metanode reads for a node without the token | Not built. It removes the revokes, but not the announcement, and cannot serve the page cache. It is the next step for several monitors that poll within milliseconds. At one poll a second, as with `tail -f`, the revokes take about 1% of the time. |
| The role moves to the only watcher | Chosen. The announcement and the reads become local, and it is one more reason in `RolePolicy`. |

The appends already depended on that node, so its failure stalls nothing new. The first version had two mistakes:

- It required half an idle core in any case, so the role never moved in a cluster whose ranks use every core. The watcher now only has to be about as idle as the metanode.
- It ignored the distance, which a node's load does not show. With a round trip `w` to the watcher and `r` among the others, an append takes `2r + w` before the move and `2w` after it.
  So the metanode measures both, and moves the role only if `w` is at most `2r`.

With two monitors, the count fell from 4.63 to 4.07 once announcements to few watchers started without waiting for each other.

A log with fewer than 16 appends a second stays where it is, and its senders often need a new clock sample for their request lease: the last row of the table.

## Real processes

`bench/shaped_network.py --machine-count 21 --link-rate 100 --round-trip 3 --size 8 -- --min-region-size=16KiB --max-region-size=48KiB`, in three alternating runs (the first with `--size 12`),
on a host with a load average of about 90. The new version also has [fewer thread switches](append-thread-switches.md), and other changes of the network and of sizes.
A write that needs only one commit took 4 to 5 ms in both.

| Milliseconds | `f65ffabd` | Now |
|---|---|---|
| Append: p50 | 16, 16, 16 | 10, 10, 10 |
| p99 | 30, 28, 31 | 21, 24, 23 |
| Maximum | 47, 53, 49 | 81, 107, 98 |
| The monitor's `stat` and read of the log: p50 | 25, 26, 26 | 7, 7, 7 |
| Write to the checkpoint: p50 | 18, 15, 15 | 23, 22, 22 |

The longest append came after 1.2 to 1.4 s, so it is probably the move of the role. The run as a whole was no faster: its small writes took as much longer as the appends had gained. With `--no-log`, a write took
24 ms before and 23 ms now, so the extensions of the checkpoint set the pace of this workload, and the time of an append had only shortened the wait for them.

## 253 machines

The first version of these changes ran on 253 two-core machines, with one run for each case. It was far from the simulation.

| | One rank on a mount | Four ranks |
|---|---|---|
| Append: p50, p99, ms | 36, 238 | 160, 679, with the wait for the mount's other ranks |
| The same for `d6fd493` | 62, 338 | 470, 922 |
| Appends a second, in most intervals of 2 s | 1,000 to 1,700 | 2,100 to 3,100 |
| Appends that passed through a relay | 38,386 of 56,419 | 49,082 of 56,672 |
| Moves of the role | To the monitor, and away from it | The same, and one more |

The metanode needed no relay at those rates. But one stall puts 64 appends into a commit, and the relays then deliver batches of that size, which keeps them in use. Each adds a round trip and up to 10 ms of waiting,
and a slow relay delays 64 nodes. So congestion now also needs 4,096 appends a second, which the event loop of such a machine should serve directly with about half of a core. **That change has not run on separate machines.**

In the same run, the checkpoint's metanode lost 26 to 56% of its time to its hypervisor, and kept the role with 0.5 to 1.0 idle cores. The median rank waited 19 of 47 s for sizes. Healthy metanodes had
0.9 to 1.1 idle cores, so a machine now counts as saturated below 0.75, in place of 0.25. That has not run there either. On one-core machines, a role that needs over a quarter of the core can now move every 30 s.

## Appends of one mount

The kernel takes the inode lock exclusively for each append, so the daemon sees one at a time for a node id. Combining them needs a node id for each writer, which
changes what `/proc` and inotify show. So there is nothing to combine, and a node keeps one request in flight.
