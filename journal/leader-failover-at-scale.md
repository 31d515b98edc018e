# The loss of the leader's machine

## Problem

The target for the loss of one machine is a stall of 5 s. The leader's machine missed it in two ways.

| Cluster, one run each | Longest call | Cause |
|---|---|---|
| 24 machines; the leader's also has a mount | 7.0 s | The election takes 2.1 s, and the new term then assumed a whole lease of 4.25 s for the dead node. |
| 700 machines with two cores, during a checkpoint | 17.3 s | The new leader lost its own lease after 2 s. The fence took 1.8 s, the metadata replay 2.8 s, and the write replay 3.1 s. |

## Leases that end with the leader's

A successor cannot know that the leader has died: it may have granted leases until the end of its own.

| Option | Verdict |
|---|---|
| A shorter lease for the leader | Not built. Its votes would have to arrive within a second on a saturated network. |
| The leader stores each renewal | Not built. That is 1,400 writes a second. |
| **No grant outlasts the leader's lease by more than 2.33 s** | Chosen. The leader's lease always has 1.67 s left while its votes are on time, so no ordinary grant is shorter. |

A term may use the bound only if it has waited for its predecessor's lease, so not after a resignation or from a restored record. The bound also shortens the time in which a live node must find the new leader, to 2.5 s.
Those nodes have been calling all managers for a second by then. After an outage they are not, so the shorter timeout needs renewals from most nodes in the term's first second.

| A leader and the metanode lose power | Before | After |
|---|---|---|
| Time to the fence, s | 6.4 by the durations | 4.77 in one run with 256 mounts; under 5 in 10 simulated seeds |

## 700 machines

The counters of the new leader showed 1,407 complete views, two for each member. They are about 230 MB of the 307 MB that its machine sent from the failover on, through a tunnel that also carried its votes.
A term started without deltas, so a member that had missed one commit got the whole view. That is every member if a term ends during a commit, as the one that lost its lease did.
Why the first term sent them too was not established; a commit in progress at the kill would explain it.

| Change | Effect |
|---|---|
| The record stores the last four deltas, up to 64 KiB | A member that has missed a commit gets no complete view: 0 in 10 seeds, against one in each before. |
| The leader serves no token shard while two other managers exist | Its death moves no shard, so no node sends its claims to the new leader, and no token waits for the replay of the region table. A hot file's requests also avoid the busiest process: in that run, the ranks waited half of their time for tokens, against 1% in a run with the shard on a standby. |

Neither change has been measured on 700 machines. The loss of a standby now stalls half of the files for 4 s, instead of a third.

Left: the replay of the region table took 13 serial steps with 1,617 page writes, and no region is granted before its end. A dead node's tokens are released only after its regions, which needs that table too.

## A second run on 700 machines

On `66134a06`, the metanode's machine was killed 18 s into a checkpoint, and the leader's at 31 s. By then the role had moved to the leader's machine. The median rank's longest call took 23 s, and the slowest 32 s.

| Seconds after the kill | The metanode's machine | The leader's |
|---|---|---|
| New leader | | 3.3 |
| Lapse | 3.9 | 6.1 |
| Fence | 4.6 | 7.7 |
| Metadata replayed, so a new metanode serves | 6.1 | 8.7 |
| Recovered | 7.1 | 15.1 |
| The last stalled write returns | Not before the next kill | 18 |

**Serial confirmations.** After each recovery, the stalled writes returned at only 130 a second, while the metanode had idle cores and over 1,000 queued requests. It counted 1,019 confirmations.
The first `stat` after a stall commits a time above that of nearly every waiting write. Each writer then sends a raised time, which the metanode confirmed with its sender while it held the inode lock: one round trip of 8 ms for each.

| Option | Verdict |
|---|---|
| A request lease in that report | The lease of 1.3 s ends in a longer queue, and the confirmations then lengthen that queue. |
| **One lock, concurrent confirmations and one commit for all waiting reports** | Chosen. 60 simulated writers finish within 15 round trips. |

**Serial page reads.** The last recovery step waited 5 s for the region table, and the new leader counted 451 page reads. It loaded the open regions one at a time. It now reads the pages of 128 at once:
600 simulated regions in 150 pages, with a round trip of 10 ms, take 235 ms and no longer 1,632 ms.

Neither change has been measured on 700 machines. The rows down to the metadata replay are unchanged, so the target of 5 s will still be missed there, by over 1 s for a metanode and by about 5 s for a leader,
whose own log took until 9.5 s. The new leader's machine had no idle core from the election on.

## Two bugs in the join

- **An extra member after a resignation.** A standby holds a join for 0.8 s, in case it wins an election. If the sender had joined and left meanwhile, and the leader then resigned, the standby admitted an incarnation without a process.
  That delayed every fence for 4 s. The winner now asks the sender to repeat its request. `JoinThatAStandbyStillHoldsAddsNoMemberAfterAResignation` failed in 10 of 10 seeds before.
- **A lapse without an end** (seed 47101084 with `--lapses --idle-locks`). The reply to a node's first join was lost, so that incarnation lapsed, and the repeated join became its successor. A lapse does not end while a successor is active, and
  the node did not know that it had one to finish. A new lock server then waited for ever. Every incarnation now finishes the lapses of its session.
