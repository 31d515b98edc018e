# One state for each disk

## Problem

Six mechanisms judged disks: the leader's lease timeout, its record of how long a disk had been down, a hang probe that each client call sent
to the server, and a node's write failures, latency outliers and read failures. None told another.

- A hung disk renewed its lease from memory, so it stayed up, and nothing was rebuilt. Each call found the hang again after 20 to 25 s.
- Two disks with 12 s of latency were never hung. A write and its sync took 24 s, the revoke behind it exceeded 20 s, and the leader expelled the writer.
  The cancellation of a stalled shard did not help, because it waits until only one shard is left.
- Each restart reset the 60 s before a rebuild, so a crash loop never reached them.

## Where the state machine runs

| Option | Result |
|---|---|
| In each block server | It cannot know that it is down or in a crash loop, nor whether the other disks are just as slow. |
| In each node | 700 nodes each pay for the detection, and repair and `status` see none of it. |
| In the leader, from a latency in each renewal | Chosen. The view already reaches everyone, and the probe request is deleted. |

A node keeps its own short-lived observations, and takes the worse of the two states. They act within 100 ms where the view takes seconds, which the
[checkpoint beside a slow server](slow-block-server.md) needs, and only they see a broken link. The leader keeps the latency as a number, outside the view,
since each change of the view costs a commit. Weights for placement can be derived from it there.

## Thresholds

Hung is 5 s, because a write is up to three disk operations in a row and a revoke has 20 s. So low a limit has two hazards:

- A load that stalls all disks would take all out of service. Beyond `f` failure groups the limit is therefore the old 20 s, and slow is relative to the median.
- A paused process would report its pause as latency. The age of an operation is counted in ticks of 100 ms, like the leader's timeouts.

A disk out of service gets no requests, so it would look fast, return, and hang again. A probe that only reads has the same fault if only syncs are slow. The
server therefore also rewrites its anchors while the latency is high. The renewal used to wait for the fence table to be stored, so a hung disk turned into a
down one at each expulsion; it now continues to report.

At first a hung disk returned only below 1 s. A system test with 1.5 s for each operation then failed in 4 of 8 runs on a loaded machine. The inferred cause is that
the queue of its first writes took the latency past 5 s, after which the disk could never become merely slow. With a limit of 2.5 s it passed 12 of 12.

For crash loops, a fixed penalty for each restart was rejected: seven quick restarts by an administrator would start a rebuild. An uptime of under 30 s
counts as outage instead, so the flag needs 60 s of real trouble.

## Expulsions

With the hung state, the reported case expels nobody. In the simulator, with two of six disks at a latency of 2 s to 1 h, no round of a write and a remote
read takes 20 s, and once the states have changed none takes 1 s.

A disk just below 5 s can still stall a revoke when the file system is too full to write around it. The first version had the server list the callers of its
accepted writes, and spared only those. Four attempts at a test never reached a stall of 20 s: one flush takes at most 15 s, and the count restarts between two.
That showed that the unbounded wait is in the server's queue, whose callers the list left out. Now no stall is punished while any write waits for such a disk.
The cost is that a node which is really stuck at the same time stays a member.

## Simulation

The fault mix now has transient read errors on one disk or on all, unreadable sectors, hung disks, latencies up to 15 s, crash loops, and CPU time: each
resumption of a coroutine occupies its event loop for up to 200 µs in 30% of the seeds, and for up to 500 ms in an overloaded process. A lasting fault of one
disk must expel nobody.

Of 3,500 seeds with the default options and 1,200 each with `--delays` and `--timeouts`, two failed, and neither because of a disk:

- fsck raced with a [confirmation](restart-verification.md#what-went-wrong).
- A write appeared after its call had failed. A one-way partition had kept its report from the metanode, the node was expelled and returned EIO at once, and a
  `stat` came in the 19 ms before the replay. An expelled node with dirty writes now fails its calls only after the replay. The [supervisor](supervisor.md#a-write-that-appeared-after-its-failure) of a dead daemon needed the same wait.
