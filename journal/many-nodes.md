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

In a loaded profile with 200 mounts afterwards, the workers' `sendmsg` was half of the metanode's samples. Not tried: reads
on the workers, and a relay that combines the appends of one machine.

An extending write is six requests and six replies, and each of six block servers receives five sixths of all log
writes. 100,000 per second would leave 12 µs for a request on a block server's event loop. Fewer messages would need
an acknowledgement before the log is durable, or tokens granted ahead of the writes.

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

So the guess was wrong: with batches of 200, merging is 8% slower. Its effect on the small batches of real mounts is
unmeasured, and the published figures include it. If `many_nodes.py extend` shows no gain from it either, it should be
reverted.

## File size

Loaded, ten times as many extents changed neither the rate nor the memory (156 and 158 MiB), the handoff (0.06 and
0.09 s) or the failover (10.8 s, of which the lease is 10 s). The log and the page cache bound all of them.

## Mistakes in the procedure

- The node that creates a file need not be its metanode, so the first run reported the memory of an idle node and a
  handoff of 1 ms. The script now takes the role with `chmod` and checks it with `inspect`.
- `status` still lists an expelled member during its recovery, so the count of expulsions must look at the state.
