# The metanodes and relays of a large job

## Problem

On 253 two-core virtual machines, a checkpoint with one rank on each mount waited 19 of 47 s for sizes, because its metanode lost half of its CPU time to the hypervisor. With four ranks, appends took half of a rank's time.
[A mount's appends stay serial](queued-appends.md), so 40 GB/s from 700 machines needs each to take well under 80 ms, at 9,000 a second.

All runs on separate machines below are single runs with four ranks on each mount. Their traffic passes through a user-space tunnel on the same cores.

## 24 machines, before these changes

An append took about 45 ms: a round trip of 10 ms, and 34 ms at the metanode, of which the announcement to the monitor took 15. While the role was on the monitor's node, the metanode needed 21 ms. But every machine had under 0.75 idle cores, so
"saturation" moved the role away again, for a gain of 0.2 cores that was the role's own load. Now only a whole core outweighs the watcher's saved round trip.

The event loops ran for 1 to 2.3 s of the 14 s, and waited for a core for 3.6 to 5.8 s. Their nice value counts only within their scheduling group.

## Where the roles go

| Option | Verdict |
|---|---|
| Managers serve hot roles | Not built. They have the code, but checkpoint before each reply, so that a lost log of a manager makes no file suspect. Without that rule it would make *every* file suspect, because the manager's token shards restart with it. The role would also share the event loop that grants leases. |
| A manager starts a second, ordinary node on demand | Not built. It needs another port, and blocks `fsck` until it has left. |
| **Any node that has not opened the file** | Chosen. An idle mount on a manager's machine is an ordinary node, so no invariant changes, and it uses that machine's second core. A file with over 32 users already depends on that many nodes. |
| Keep shards away from the metanode's machine | Not built beyond placement by load. Its ranks' payloads would remain. |
| Put a hot log on chosen disks | Not built. We had assumed that a commit waits for its slowest replica, but it waits for three of five. With one slow machine in nine, 1.2% of the groups have three. On 700 machines, a commit on a metanode without a burst took 12 to 17 ms, at a round trip of 12. |

Relays pass on their job when their machine is overloaded. The metanode could assign them too, but it would need the load of every sender, and the relay has those of its group for free.
The old rule for congestion looked only at the size of a batch. A saturated machine queues its messages in the network stack, where that rule sees nothing, so the machine's idle cores now count too.

## 700 machines, with the first version

| Part of the checkpoint | Rate | Appends |
|---|---|---|
| The first 18 s | Under 8 GB/s | Median 0.5 to 2.2 s. The log's role passed five machines with ranks before it reached a spare node. |
| The next 34 s | 39 to 40 GB/s | 71 ms each, of which 51 between the relay and the metanode. The lock of each mount was nearly always held. |
| The rest | 24 to 34 GB/s, and the tail | Other limits |

The spare node with both roles used a third of a core for its event loop, and its machine was 50% busy. The median rank waited 0.01 s for sizes. The monitor's median `stat` took 36 ms, against 180 ms on 253 machines before, with a shortcut that was [reverted since](stat-during-extension.md).
Direct appends are no alternative at that rate: the token server, which gets one request for each write, spent 160 µs of its machine's time outside the daemon on each.

**The first version made the read-back slow.** Its role moved 45 times in 131 s, each time to a cold cache.

| Mistake | Evidence | Correction |
|---|---|---|
| Stolen time is a property of the machine. | It rises with the machine's own load. Three metanodes that gave a role away had under 0.25 idle cores and 24 to 33% of stolen time. Each move brings 700 connections, and so caused the next. | No move for 4 s after one, doubled each time. A spare node leaves only after 2 s of overload, and for a user only from 40% on. |
| The most idle node is the best. | While the job waits for the metanode, every user is idle: the chosen ones had 1.55 to 1.85 idle cores. | A node on a manager's machine needs no gain, and the role waits for it. |
| All users can be measured. | 700 calls, on new connections, within the interval in which the metanode measures itself again. This is inferred. | 64 users |
| The search for spare nodes ends within that interval. | It had up to seven serial round trips on an overloaded node, and slowness as a reason ignored its result. This is inferred. | It has 2 s, and needs two round trips for a manager's machine. |
| Only appenders, writers and watchers make a file widely shared. | The roles could not move before the first append. | Every user counts. |
| A move is cheap for appends. | Each sender's first attempt had no request lease, so the new metanode asked 699 senders while it held the inode. Appends queued for 85 to 240 ms there. | The sender samples the clock first, and delays only itself. |
| One sample of a second shows an overloaded relay. | 256 moves of 11 relays in 100 s, each with 64 new connections | An average, and three samples in a row |

A relay forwarded 79 batches a second, so an append waited about 6 ms for its batch. The interval is now 5 ms instead of 10, which should save 3 ms for about 900 more messages a second at the metanode.

The corrections were checked in virtual time. A role that overloads each machine that has it moves three times in 30 s, and a role reaches a manager's machine in one move, within 1.6 s and without a confirmation.
When this was written, they had not run on separate machines.

## What remains

An append through a relay has four serial round trips: to the relay, to the metanode, the commit, and the announcement. At 12 ms each, a mount with one append in flight cannot exceed about 20 a second, or 65 GB/s for 700.

| Idea | Obstacle |
|---|---|
| Announce during the commit | A kernel would have a size that a crash can undo. |
| The watcher answers the relays, or the replicas answer the watcher | Each saves half a round trip, and puts over 1,000 messages a second on a machine with ranks. |
| The sender logs its record, and the metanode assigns the offset without a commit | After the death of the metanode and of one sender, nothing shows which record fills a gap below an append that has returned. |
| The role on the watcher | Its machine would need about 3,000 calls a second. A monitor on an idle machine gets the role if no other spare node exists. |

## The processor time of a small append

The goal of 100,000 appends a second from 700 mounts on 32 cores leaves 320 µs for each. One run of `3f58fc79` on an idle machine made 36,533, so it is **missed**. An earlier version had 19,900. The two did not alternate, and many changes lie between them.
With 64 mounts on three cores of a busy host, one run gave:

| Part | µs for each append |
|---|---|
| The event loops of the nodes, with the metanode and the relay (about 45 each) | 457 |
| Their workers | 58 |
| Block servers | 86 |
| The benchmark | 78 |

A sender makes 13 system calls and wakes twice. Its profile is flat: 14% in context switches, 7% in `sendmsg`, 6% in the read of the caller's stack, and no function of ours above 2%. So the cost is cold caches, and no single change was worth making.
An idle node also wakes about 20 times a second for its timers, which costs 700 of them roughly a tenth of that machine.
