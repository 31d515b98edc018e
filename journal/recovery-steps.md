# The steps from a lost machine to the next call

## Problem

The targets are a longest call of 6 s after the loss of the metanode's machine, 10 s with the leader's too, and 0.9 of the rate afterwards. 0.5.0 took 12.4 s for the first on 700 machines.
[On 256 machines](dense-nodes-on-256-machines.md), no call ended for 9 s after the second. The logs and the recorded calls of that run give this timeline. Both hot roles were on a standby's machine, which was cut off with the leader's.

| Seconds after the cut | Event | Cause of the wait |
|---|---|---|
| 1.9 | A new leader | The old one's lease |
| 4.5 | Both nodes lapse. | Their leases |
| 5.9 | The standby is expelled, and 0.1 s later all are fenced. | **Its lease had ended at 1.9 s.** A takeover shortened the timeout only for nodes, and each fence waits for every active member. |
| 8.1 | The metadata is replayed. | 4 s of a hot log are about 2,000 blocks, each a disk read on five replicas. The pages were then read about one at a time. |
| 9.1 | Recovered | The whole metadata log was read again for its cleanup set, and the region table was loaded. |
| 9.3 | Appends end again, and 1 s later at nearly the full rate. | The rebuild of the tokens and sizes was no bottleneck. |

The times are measured. The causes of the two replays are from the code and the model below, not from a profile of those machines.

## The model

[A patch](patches/failover-model.patch) for `4ed2d5b1` runs the job in the simulator: four ranks on each machine, a monitor, three managers with spare nodes, and a round trip of 12 ms. Each host spends 40 µs on each packet that it sends or receives, one at a time.
The process forks at the fault, so all variants share the run before it. The model has neither payloads, the daemons' own CPU time, nor the kernel's lock for extending writes, and the loads that the role policy sees are constant.
Its files are small. It shows the old fence within 0.3 s, but the old replays in 1.6 s instead of 3.0.

## Changes

Seconds from the cut until the last member is recovered, for 253 machines and three seeds. Each row after the second undoes one change. A dash was not run.

| Variant | The metanode's machine | With the leader's |
|---|---|---|
| Before | 5.28, 4.89, 5.01 | 7.85, 7.68, 7.93 |
| **All changes** | 4.87, 4.56, 4.50 | 5.84, 5.65, 5.58 |
| Without the standby's shorter timeout in a takeover | - | 7.25, 7.15, 7.21 |
| Without the prefetch of a silent member's log | 4.97, 4.64, 4.71 | - |
| With a second read of the log for the cleanup set | 5.02, 4.67, 4.73 | - |
| With a commit for the epoch of each step | 4.96, 4.63, 4.54 | - |
| With the deletion of reservations during the steps | 4.98, 4.66, 4.54 | 5.80, 5.73, 5.83 |
| With page reads for 128 operations instead of 128 pages | 4.87, 4.56, 4.51 | - |
| With steps of `1/n` for `n` partitions | 4.87, 4.56, 4.50 | 5.84, 5.65, 5.58 |

| Longest call, s | Before | After |
|---|---|---|
| 253 machines, the metanode's | 5.60, 5.25, 5.43 | 5.19, 4.94, 4.87 |
| 253 machines, with the leader's | 8.20, 8.07, 8.32 | 6.21, 6.06, 5.98 |
| 700 machines, the metanode's, one seed | 6.75 | 5.83 |

With real processes, `bench/checkpoint_faults.py --nodes 12 leader+metanode` verified every byte, and its longest call took 4.63, 4.74 and 4.72 s before, and 4.60, 4.87 and 4.65 s after. That fault spares the standbys, and its replays are short.
The changes have not run on separate machines.

The last two changes of the first table gain nothing in the model, whose trees are small. They aim at the [13 serial steps](leader-failover-at-scale.md#700-machines) of a real region table, and at a large block map. In their unit tests,
a replay of 40,000 operations takes under 30 round trips instead of 172, and a replay of four steps takes one.

- **The prefetch** needs no new rule. A record block is written once, a read leaves it on a majority, and the seal reads the header and every later block after the fence. Its cost is a wasted read of the log of a member that renews again after 1.25 s.
  200 random simulations used it in 82 seeds.
- **The epoch.** A step needs an epoch above that of each earlier attempt on the same logs and objects. An earlier leader's attempt precedes this leader's first commit, and the replay of an earlier owner of an object precedes the fence of the next one.
  So the view's epoch suffices for the first attempt. Each commit costs a reply to every member and its next request.
- **The reservations.** The loss of a manager's machine caused four deletions of 3,500 requests on 700 machines, all between the fence and the end. A dead member's space is now held for up to 2 s longer, unless the leader knows of a congested area.

| Test | Without the change |
|---|---|
| `FailoverTest.StandbyThatDiesWithTheLeaderIsFencedWithinFiveSeconds` | 6.0 s |
| `RecoveryTest.LogOfASilentMetanodeIsReadOnceAndBeforeItsFence`, 18 round trips | 26 without the prefetch, 29 with the second read, 20 with the commits |
| `PartitionTest.ReplayReadsManyPagesInOneRoundTrip`, `StepOfAReplayIsDividedAmongThePartitionsOnlyDuringCongestion` | As above |

The deferred deletion has no test of its own.

## The roles

| Observation | Explanation |
|---|---|
| After the fault on 256 machines, one role stayed on a machine with ranks. | The only spare node left shared its machine with the leader and all 16 token shards, and had 0.53 idle cores before it got the other role. A manager's machine needs 0.5. |
| The checkpoint's role moved four times in a run without a fault. | Two spare nodes lost 31 to 49% of their time to the hypervisor. The log's role left one of them, and saturated the machine that had the checkpoint's. No rule was changed for that. In the model, a move stalls 700 machines for about 0.75 s. |
| On 33 machines, the log's role was on the watcher, which has ranks, for half of a job with a barrier. | An interval with 32 or fewer users made the file no longer widely shared. That is from the code; the run's logs were not kept. |

A file now stays widely shared for 30 s. Without that, `SpareNodeTest.KeepsAWatchedLogWhileSomeUsersWaitAtABarrier` fails. The change was not measured on separate machines.

## The rate after the fault is still missed

In the model with 700 machines, the token server needs about 0.8 of a host, the checkpoint's role 0.55, the leader 0.3 and the log's role 0.2. After the loss of one manager's machine, no division among the other two has room to spare.
These are single runs, from 8.5 to 12 s after the fault.

| The leader's machine | The standby's | Share of the earlier rate |
|---|---|---|
| The checkpoint's role | Its tokens and the log's role | 0.90, until 11 s |
| The checkpoint's tokens | Both roles | 0.82 |
| Nothing | Its tokens and both roles | 0.70 |
| Both roles | Its tokens | 0.68, before the changes |

So 0.9 in every case needs fewer messages for each write, which are a token request and one or two reports, or a fourth machine without ranks. Two changes of the placement were built and rejected. Both patches are for `f56c3c3d`.

| Option | Verdict |
|---|---|
| [The shards of a failed standby go to the other one](patches/shards-avoid-the-leader.patch), not to the leader | It gave the third row instead of the second. Real loads might move one role on, which the model cannot show. |
| [A metanode avoids the token server of a file that it only writes](patches/role-avoids-token-server-of-written-file.patch) | With two machines left, both roles then compete for the leader's, and the checkpoint's may lose. Its test failed for that reason. |

## What remains

Of the 5.83 s, 4.2 are the lease, 0.9 the fence and the two steps, and 0.7 the queue at the new metanodes. A real token server also has to process each node's claims, up to 1,024 for a file, for which the model charges only the bytes.
The first node that asks gets a dead metanode's role, and passes it to a spare node about 1 s later, so all users connect twice.
