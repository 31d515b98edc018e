# Many nodes on one metanode

With 700 mounts, checkpoints, start time, `stat` and idle cost met their targets. The three rates that depend on small
messages did not: appends, small extending writes and block map updates. `bench/many_nodes.py` is the procedure.
"Quiet" figures are three alternating runs on an otherwise idle 32-core virtual machine, with disks in memory.
"Loaded" figures come from a machine with a load average of 40 to 90.

## Replies to a group commit

Loaded, 700 mounts made 8,000 to 13,000 appends per second. The metanode's event loop spent 50% in `sendmsg` and 16% in
`readv`: on loopback the sender also pays for the delivery and for waking the receiver. 100,000 per second would leave
10 µs for each append.

A turn of the event loop that sends on more than 16 connections now passes the sends to the four worker threads.

| Quiet | Appends/s | Append p99, ms | Extending writes/s |
|---|---|---|---|
| Sends on the event loop (644d132) | 21,669, 25,558, 27,171 | 41, 33, 30 | 12,429, 13,715, 13,441 |
| Sends on the workers (f87c581) | 45,233, 46,992, 48,782 | 21, 20, 18 | 18,666, 19,285, 20,622 |

Kept. The second commit also merges write batches (below). Appenders send no such batches, so their gain of 1.8 comes from
the sends; the gain of 1.4 in extending writes was not separated.

In a loaded profile with 200 mounts afterwards, the workers' `sendmsg` was half of the metanode's samples. The next
section removes most of these messages.

## Relays for appends

The figures from here on are loaded unless stated, and the load varied between runs.

An append still cost the metanode's event loop about 21 µs: 43% in coroutines, mostly cache misses, 12% in `readv`, 7% in
`epoll_wait`, 6% in the `epoll_ctl` with which Asio rearms a socket, and 6% in passing sends to the workers. Removing
every system call would not halve that, and a one-core machine has no other thread to move them to. So neither io_uring
for sockets nor reads on the workers was built. The number of messages had to fall.

A metanode that commits 64 appends at once says so in its replies. For 2 s, their senders then append through a relay,
the first of each 64 nodes in the view, which has one combined request in flight. The sequence numbers already make an
append idempotent, so a relay needs no state and no recovery: after any failure, the sender calls the metanode. That
attempt counts as in doubt, because a paused relay may deliver it later. Calls to and from a relay report no unreachable
peer, so a bad link between two appenders expels neither.

| 700 mounts, alternating | Appends/s | p99, ms |
|---|---|---|
| Direct (7d461c1) | 29,314, 36,300, 30,800, 30,553 | 46, 24, 34, 30 |
| Relays (7cb04dc) and less polling (below) | 83,368, 88,079, 69,532, 65,929 | 21, 19, 25, 23 |

| Single changes, not alternating | Appends/s |
|---|---|
| Relays of 32 alone, against 34,606 just before | 46,700 |
| Groups of 16 | 37,255, 41,111 |
| Groups of 32 | 53,125, 51,986 |
| Groups of 64 | 62,314, 65,469 |
| Groups of 128, against 87,457 with 64 just before, on a nearly quiet machine | 76,493 |
| 64 mounts: direct; groups of 32 | 17,526, 21,981; 21,948, 19,719 |

64 mounts gain nothing, hence the threshold. The limit is now the machine: the mounts spend about 250 µs of CPU time on
each append, and 100,000 per second would leave 320 µs for everything, the benchmark included. Relays have not been
measured on separate machines.

## Polling on lightly loaded nodes

The replies of a quorum arrive less than 200 µs apart, so each node then polled for 200 µs although its next event was
milliseconds away. Polling now stops after a sleep of over 1 ms ("Stop polling after a long sleep").

| | Before | After |
|---|---|---|
| Appends/s, 700 mounts, relays of 32 | 39,728, 38,924 | 53,125, 51,986 |
| 4 KiB sequential writes/s, 16 mounts | 2,057, 1,159, 3,164, 3,413 | 1,411, 1,347, 3,206, 3,397 |
| 4 KiB random writes/s | 1,770, 1,264, 3,346, 3,397 | 1,176, 1,327, 3,533, 3,357 |

The first row overstates the gain, because the load was higher in the runs before. With all changes of this page, 16
mounts made a median of 11,672 appends per second in five runs (worst 8,247), against 11,758 (6,676).

## Extending writes

An extending write is six requests and six replies, and each of six block servers receives five sixths of all log
writes. 100,000 per second would leave 12 µs for a request on a block server's event loop. Fewer messages would need
an acknowledgement before the log is durable, or tokens granted ahead of the writes.

The guess was that these event loops are saturated. They are not: `/proc/PID/schedstat` shows the token server running
40% of the time and waiting for a CPU 55%, and each block server 32% and 52%. The probable cause is that the nodes that
they wake preempt them. The nodes' event loops use 12 to 14 cores, or about 750 µs for each write, so 100,000 per second
would need 75 cores for the nodes alone.

| Option, 50 writes from each of 700 mounts | Writes/s | Without it |
|---|---|---|
| All changes of this page | 17,916, 10,341, 14,495 | 13,670, 11,543, 13,621 |
| Log writes to a majority only, and to the rest after 200 ms without a reply | 16,904 | 15,871 |
| Sends on the workers from 6 connections, not 17 | 14,582 | 15,871 |
| Servers and managers with an autogroup nice value of -10 | 21,185, 22,937, 19,839 | 15,871, 17,318 |

The last three were experiments of a few lines, or none, and were not committed. The majority experiment is an upper
bound, since it leaves the other replicas to anti-entropy; it would also make every write wait for a slow replica. The
priority helps only where servers share a machine with hundreds of nodes, so the published figures do not use it.

## Block map updates

Loaded, one metanode applied 200,000 to 390,000 updates per second with a saturated event loop. `find_lower_bound` took 25%
and `memcmp` 10%. Each of the 200 updates in a batch of an interleaved writer lands in another leaf, so the guess was
cache misses.

| Option | Loaded, updates/s, run at the same time as the unchanged code | Unchanged |
|---|---|---|
| An eight-way search in a page, with prefetches | 275,000, 262,000 | 259,000, 277,000 |
| Concurrent batches merged into one transaction in key order (222cd21) | 374,000 | 382,000 |

The prefetches gained nothing and were dropped. Merging cut `find_lower_bound` to 12%; the rest of the profile is flat, over
protobuf parsing, allocation, the mapping set and page serialization.

| Quiet, 3 million extents | Updates/s | Handoff, s |
|---|---|---|
| One transaction for each batch (4d5b2c9) | 379,000, 364,000, 402,000 | 0.03, 0.03, 0.05 |
| Merged (222cd21) | 365,000, 348,000, 337,000 | 0.08, 0.06, 0.11 |

Alone, merging is 8% slower. It pays once the sorted order is used (46a6975):

- One pass over the leaves finds the ranges that overlap stored mappings, in place of a scan for each range. Without an
  overlap, the mapping set is skipped.
- Successive keys of one leaf share the search from the root, in pinning and in applying.
- Requests are parsed into an arena. This was later limited to those of 512 bytes or more: a small call to the process's own
  server then took 1.7 to 1.9 µs in place of 1.3 to 2.0, and was faster in four of five alternating runs on a busy machine.

| Added in turn, single runs | Updates/s | Just before |
|---|---|---|
| The three changes above | 506,000 | 325,000 |
| Sends above 64 KiB on the workers, for the control lane too | 538,000 | 506,000 |
| Key prefixes compared as integers, a search near the previous result, no `ByteSizeLong` | 555,000 | 544,000 |
| A prefetch of each leaf that gets over 8 searches | 624,000 | 555,000 |
| Not kept: transactions four times as large | 618,000 | 624,000 |
| Not kept: `log_size` of 32 MiB, for fewer page writes | 654,000 | 624,000 |

| Three runs each | Updates/s |
|---|---|
| Before (7d461c1) | 344,000, 321,000, 336,000 |
| Now | 535,000, 516,000, 563,000 |
| Now, with one transaction for each batch | 407,000, 414,000, 500,000 (the last two quiet) |
| "Prototype a packed encoding of write batches" (4002562), removed by the next commit | 476,000, 573,000, 561,000 |
| The same with ThinLTO, whose link takes 38 s | 572,000, 595,000 |

Merging therefore stays. It makes no measurable difference to `extend`: 17,916 and 10,341 writes per second with it, and
17,088 and 11,864 without. The packed encoding and link-time optimization are within the variation between runs. The
allocator was already jemalloc, and takes 6%. The profile is flat again: 13% in applying to the tree, and under 6% in each
other step. A million per second would need several threads for one inode.

## File size

Loaded, ten times as many extents changed neither the rate nor the memory (156 and 158 MiB), the handoff (0.06 and
0.09 s) or the failover (10.8 s, of which the lease is 10 s). The log and the page cache bound all of them.

## Mistakes in the procedure

- The node that creates a file need not be its metanode, so the first run reported the memory of an idle node and a
  handoff of 1 ms. The script now takes the role with `chmod` and checks it with `inspect`.
- The `metanode` case waits forever with 1 GiB disks. Their metadata areas are probably too small for 3 million extents.
- `status` still lists an expelled member during its recovery, so the count of expulsions must look at the state.
