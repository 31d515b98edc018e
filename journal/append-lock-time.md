# The time for which an append holds the inode lock

## Problem

The kernel runs a mount's appends one at a time. On 700 two-core machines each took 60 ms, in [four serial round trips](hot-metanodes.md#what-remains). The target was 30 ms at 12,000 appends a second, with a round trip of 12 ms and one monitor.
**It is missed.** No round trip was removed. The four changes below remove waits, of a few milliseconds in all, and have not run on 700 machines.

## Profile

These are means of `0cf21e9c` on separate machines, one run each. The *lock time* comes from the ranks' timeline: the end of an append, less the later of its start and the end of the mount's previous append.

| Machines, ranks on each | Lock time, ms | Request of the daemon | Of that at the metanode: queue; commit; announcement |
|---|---|---|---|
| 33, 4 | 29.7 | 24.4 | 1.3; 12.1; 5.1 |
| 33, 128 with a barrier | 36.6 | 29.4 | 3.2; 11.9; 4.4 |
| 253, 4 | 48.6 | 43.7 | 1.7; 10.1; 15.5 |
| 253, 128 with a barrier | 55.3 | 48.2 | 4.5; 22.6; 14.3 |

So the lock is held for 5 to 7 ms that no histogram of the daemon shows. And a round trip is no constant: its median was 4 ms and its 90th percentile 23 ms, because a machine's messages queue behind its own shards in the tunnel.
An append pays for each busy machine that it visits.

## A model with stalls

`AppendModel` in [append-stall-model.patch](patches/append-stall-model.patch), on `0cf21e9c`, runs the real protocol in virtual time. The round trip is 2 ms, and each sender and block server stalls for a third of the time, for 15 ms on average (the spare metanode for 3 ms).
It has 175 nodes, 11 relays and a monitor. It has no kernel, and a message costs no CPU time, so it favours the options with more messages. One run with 700 nodes gave 42 ms.

| Option | Mean append, ms, three seeds | Verdict |
|---|---|---|
| As it was | 35.7, 35.2, 35.4 | |
| 16 log blocks in flight, in place of 4 | 35.6, 34.6, 34.9 | Too little. We had expected 3 ms. |
| 32 announcements in flight, in place of 8 | 35.6, 34.8, 34.9 | Too little |
| The role on the watcher, behind relays | 35.3, 34.8, 36.0 | No gain, although it saves a round trip: the appends wait for the watcher's stalls in the metanode's queue instead. |
| A relay waits 2 ms for its next batch, in place of 5 | 33.2, 32.9, 33.0 | Chosen where the relays are few |
| No watcher, as a bound for any faster announcement | 27.2, 26.0, 26.9 | |
| No relays | 22.6, 22.7, 22.6 | At 160 µs for each, 12,000 appends need 1.9 cores in the metanode's tunnel, which is one thread. |

These were judged without code:

| Option | Obstacle |
|---|---|
| Raise the watcher's kernel during the commit | `FIONREAD`, `statx` with `AT_STATX_DONT_SYNC` and the position after a local append show the cached size without a request. So they could show a size that a crash undoes. |
| The watcher keeps the batch, and a new metanode applies it | The death of both still undoes the size, and an append that has timed out would take effect later (I14). |
| The replicas confirm the commit to the watcher, or the watcher answers the relays | Each replaces two hops through the spare node, which rarely stalls, by one. The append still visits the same busy machines, and the watcher's gets thousands of packets more in a second. |
| The metanode answers the senders directly; relays on the spare nodes | One or two cores of tunnel time, on three machines that are 56 to 78% busy |
| The clock sample in the reply to an append | It saves one round trip in 4 s, or 0.3%. |

## The changes

**A queue of raises on the watcher.** Each notice waited for `update_mutex`, and then raised the kernel's size to the newest known one, although an earlier raise had covered its own. While notices kept arriving, the queue could not shrink.
A correction now ends if the kernel has reached the size that was known at its start. With a notice every 4 ms and 5 ms for a raise, the longest of 50 notices took 45 ms before, and takes at most 10 now
(`AnnouncementOfAGrowingFileWaitsForAtMostTwoRaises`). We found it by reading, and do not know its share of the 15 ms above.

**The read of the request.** After a large write, [workers read the next eight requests](fuse-threads.md). In a checkpoint that is every append, and it waited behind the coding of payloads. Rounds alternated, with one binary whose file name selected the variant:

| Variant | 33 machines, 4 ranks: MB/s | Lock time, ms | Of that outside the daemon's request | One mount on two pinned cores of a busy host: an append, ms |
|---|---|---|---|---|
| As it was | 2,499, 2,913, 2,998 | 37.0, 32.8, 34.5 | 5.1, 5.4, 5.1 | 3.8, 2.5, 3.3 |
| **The event loop reads** | 2,629, 2,974, 3,079 | 32.7, 31.0, 30.1 | 4.8, 4.5, 4.6 | 3.1, 1.6, 3.4 |
| Also a time slice of 0.3 ms for the event loops | 2,516, 3,028, 3,081 | 35.6, 29.1, 31.8 | 4.6, 4.8, 4.4 | 2.0, 1.6, 2.4 |
| Also one of 4 ms for the workers | 2,596, 2,936, 2,850 | 34.0, 37.8, 35.8 | 3.8, 3.3, 3.9 | 2.1, 1.7, 2.7 |

We had expected the read to be most of the last-but-one column, but it was 0.6 ms. The rest is probably the two ranks that must get a core to pass the lock on: it fell when they could preempt the workers, but the requests then became slower.
Both slices are in [time-slices.patch](patches/time-slices.patch), on `7750b2ce`.

With 16 mounts on 32 busy cores, the median append rose from 8.7, 10.6 and 8.2 ms to 11.2, 12.6 and 15.6, at 1,243, 1,204 and 704 MB/s against 1,029, 1,148 and 1,280. So only a process with at most two cores reads by itself, and only below 200 MiB/s.

**Small sends.** The sends of a turn beyond the first 16 also went to the workers, such as a relay's replies after a stall. With two cores they now stay on the event loop. This was not timed.

**The relay's interval** is 0.5 ms for each group, between 2 and 5 ms, so 700 nodes keep 5 ms. In the model with 253 nodes, an append fell from 36.7, 36.5 and 36.1 ms to 34.2, 34.6 and 34.1. The metanode then gets 1,280 requests a second
in place of 570, and makes 570 commits in place of 400. That cost has not been measured on separate machines. `RelayOfASmallClusterWaitsBrieflyForItsNextBatch` counts 3.29 round trips, and 3.90 before.

## The processor time of a small append

The target of 100,000 appends a second from 700 mounts on 32 cores is **missed** too. No change was made for it, and 700 mounts were not run again. With 64 mounts and one relay, at a load average of about 100,
the nodes of `0cf21e9c` took 343 to 503 µs for each append in four runs, and the block servers 57 to 90.

| Part | Share |
|---|---|
| A sender, 287 to 410 µs | 13% in `epoll_wait` with the switch to it, 6% each in `sendmsg` and in the caller's stack, 2% in clocks. No function of ours has 1% by itself. |
| Its timers, which are part of that | An idle node woke 31 to 37 times a second, for 3 to 6 ms. Other mounts kept changing the mount table, which it then reads. |
| The relay, 37 to 62 µs | 43% in `sendmsg`, half of that to wake the sender |
| The metanode, 29 to 43 µs | 25% in `sendmsg`. The lease check, the sender's state and the role's statistics take 2% each. |

Five of a sender's 11 system calls only wait again: two `epoll_ctl`, two empty `epoll_wait` and an empty read. Removing them needs a reactor in place of Asio's, for an estimated 5%. Common deadlines for the idle timers would save an estimated 2%.

## What stands in the way

An append visits four busy machines: its own, the relay twice, the third fastest replica, and the watcher. In the model, the relay costs 13 ms and the watcher 8.5. Both would shrink if those twelve machines had shorter queues, for example
if placement gave them no shards. That was not tried. A window on the shards in flight on all machines cut the append from 29 to 16 ms on 33 machines, but cost a tenth of the rate.
