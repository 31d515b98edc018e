# Resumption after a lapse of the lease

## Problem

One timeout decided both when the other nodes may continue without a node, and when that node's writable descriptors fail. So 3.6 s without one link, or 9 s without the
uplink of the compute switch, ended a job of any size. A longer lease would have made every survivor wait that long after a power loss. Every returned write is durable, so
recovery needs nothing from the silent node, and the two timeouts can differ. [Lapses](../docs/internals/lapses.md) describes the result.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where a call is repeated | In the FUSE adapter, from the request; in `Node::run` | `Node::run`. A request makes several calls, and keeps state between them (split writes, permits, lock owners), so each handler would need its own restart. The operation already holds its payload. The simulator has no adapter, and now checks the same code that a mount runs. |
| Handles | New ones from `FileReopener`; the same ones in the new incarnation | The same ones, because the repeated operations have captured them. |
| Evidence for a write or an attribute change | The sender state in the inode; log positions in the cluster record; the sealed logs | The sealed logs, which the successor reads itself. A sender state for each `chmod` would cost metadata space, also on a full file system. The positions would have passed through every recovery step. The logs are only deleted later. |
| Evidence for an append or a directory change | | The sender state, which has the result too. The replay of an append that was logged but not applied raised the sequence number and kept the old result, which looked like a success. It now stores an error. |
| Locks | The existing reclaim; inheritance | Inheritance. A reclaim fails after a change of the lock server, although nobody can have got the lock. While the predecessor holds a lock, the successor only has to claim it, as after a failover. So a resumption cannot lose a lock, and needs no rule for that. |
| How the lock server drops the predecessor's locks | A takeover message; the view | The view. A message can reach a new server before the view that assigns its shard, and the rebuild would then wait for the lapse, which waits for the message. The successor instead waits until each server has the view without the lapse. |
| Open tokens at a new token server | Wait for the lapse, as for locks; deny deletions | Deny deletions. A wait would stall every open for 30 s after the loss of a rack. |
| The leader's clock across a failover | The wall time of the lapse; the silence of each member; one counter in the record | One counter. Wall clocks may differ, and 700 values in each commit would go to 700 nodes. A failover loses at most 1 s of it, or the 4 s before the lapse. |
| Who owns `expulsion_timeout` | A cluster setting; each node | Each node sends its own in its join. It can change without a restart of the cluster, and `fsck` uses 0. |

## Results

A forecast cycle of 320 MiB on 12 mounts with 2 ranks each and 3 storage hosts, in network namespaces on one machine at a load average of about 100. The fault began at a third of the checkpoint, and every byte was verified. Each row is one run.

| Fault | Longest call on a node that was cut off, s | On the others, s | Failed calls |
|---|---|---|---|
| One node, 25 s | 25.1 | 4.4 | 0 |
| Every node, 25 s | 26.1 | | 0 |
| The uplink of all nodes, 45 s | 47.9 | | 0 |
| Every link, 45 s | 55.0 | | 1 |

The last fault causes no lapse, because no leader exists during it. [Its failure](bugs/reply-waits-for-retransmission.md) had another cause, and after that fix the longest call took 47.5 s.

## What failed

- A new daemon first replaced only those nodes of its name and host that had missed a renewal. A machine that restarted within 2.4 s therefore left a lapse, and its locks stayed held for 30 s. Three of 1,700 simulation seeds
  showed it, as an `fsck` that did not start. Now each such node is marked, and its next renewal removes the mark.
- The first test of the announcement after a replayed extension passed without the announcement. Its write had waited for a token, so it was repeated and not skipped.
- `PreallocatedWriteWaitsForASlowWidening` failed with the changed timing, on an [older bug](bugs/timed-out-write-keeps-preallocated-space.md#the-last-write) that one seed in six showed.
- With writable shared mappings in the tree, the audit (`--scenario lapses-kernel-data --mix supervisors --seed 3`) had 17 EIO errors after two lapses, and reported one as a violation of A6. The kernel reports no `mmap`, so the rule
  for mappings also failed each `O_RDWR` descriptor of a file that was read with `sendfile`. Without those mappings, the same faults gave no EIO in 95,817 calls. That patch needs a narrower rule.

## Not done

- With `patches/writable-shared-mappings.patch`, a descriptor with a writable mapping fails after a lapse, even if no page was dirty. The daemon does not learn of each writeback that the supervisor fails.
- A new lock server waited for every lapsed node, also for one that had never taken a lock. [Intents](lock-intents.md) ended that later.
- An unmount during a lapse tells the leader only if it is reachable within one lease period. Otherwise the locks stay held until the timeout.
