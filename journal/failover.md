# Shorter stalls after the loss of a node

## The problem

At the peak of a checkpoint on 96 machines, `8f8e13f` stalled every rank for 12 s after the loss of one node, and for 18 s if the leader was
lost too. Every node with the file open is a watcher, so any dead node blocks the next size announcement until its expulsion. Stalls also
chained: nine daemons that were killed 7 s apart blocked a survivor's write for 49 s, and could fail it. Of each stall, 10.6 s were the lease.

## A daemon that has exited

The lease wait protects only what the holder reads without asking. Messages in flight are the business of the fence, which already had to
work without a wait, because a live node that gives up its lease is expelled at once. After the daemon's death, only the kernel's pages and
sizes remain.

| Option | Verdict |
|---|---|
| Expel when the renewal connection is reset, or the node's port refuses | Wrong. The kernel still has its pages then, and a firewall can send the same packets. |
| Let the next daemon release its predecessor | Helps only after a restart, and that daemon does not know whether the old mount's pages are gone. |
| Give the supervisor the daemon's connection and a prepared message | It would need no key, but could not follow a change of the leader. |
| **The supervisor calls the leader after its invalidation** | Chosen. It already loaded the key to wait for the replay. |

The conditions came from listing what else had been hidden by the 10 s:

| Concern | Result |
|---|---|
| An append with an unexpired request lease reaches its metanode after the node's locks are released | The metanode checks the sender's state when it applies a change, and the fence waits for its view. |
| The supervisor could fail the calls in progress once the release is committed | No: the replay comes later. The model has the counterexample, `NO_RECOVERY_WAIT`. |
| The invalidation "succeeds" on an aborted connection, where the kernel keeps its pages | The supervisor polls the device afterwards. An abort is irreversible, so one check covers all notifications. |
| A cluster is formatted again while a supervisor still retries, and reuses the incarnation number | The request also has the random join id. |
| The socket closes although the process lives | The release also waits until the supervisor has a new parent. |

With the release, the nine kills stall a survivor for 0.3 s.

## A silent machine

Nothing can replace the lease here, so the default fell from 10 s to 4 s. That leaves 1.75 s of a 6 s target for the recovery.

| Attempt | Result |
|---|---|
| Scale every timeout with the lease | Not built. The leader's lease would be 1.3 s, a disk would be down after 1.2 s, and 700 block servers would send 2,450 renewals a second. |
| Shorten only the node's lease, and derive the rest from a base period of 8 s | Two tests failed, rightly. The election took 2.8 s while a node had as little as 1.6 s of usable lease, so every death of a leader emptied all page caches. And two disks that were down for 20 s gave ENOSPC after 16 s. |
| **The same, with a leader's lease of 2 s, and a renewal interval and cache margin of 0.5 s** | Chosen. `outlasts_election` now checks the first relation at compile time, and a disk's space counts for 20 s again. |

The costs: a node renews four times as often, 1,400 times a second for 700 nodes. The kernel has 0.75 s instead of 1.6 s to drop its pages.
A pause of 3.75 s can expel a node, where it took 8.6 s. The leader's CPU load at 700 nodes was not measured.

The disks store the lease, and a configuration file usually omits it. So the stored value of 10 s counts as `previous_lease_duration` whenever
the configured one is the default. The existing change protocol then applies, with its majority and its wait for the old leases.

## What delays a renewal

Reading the code gave two queues. A turn of the event loop that sends on more than 16 connections, as one wide stripe does, handed all its
sends to the workers, behind the payloads. And the event loop competed for a processor with every application thread. Renewals and votes are now
sent by the event loop itself, which has the nice value -15.

A separate renewal thread was rejected: it would keep a daemon with a blocked event loop in the cluster, and each renewal must acknowledge a view
that the loop has applied.

| Load | Longest time between two renewals, s | Expulsions |
|---|---|---|
| 96 one-core machines, checkpoint with 4+2 stripes | 0.64, as without load | 0 |
| 7 daemons, a writer and 100 busy loops on one core for 30 s | 0.8, 0.8, 0.8 | 0 |
| The same with the event loops at nice 0 | 0.8, 0.8, 0.96 | 0 |

The guess that such a load needs the priority was wrong: a fair scheduler runs a thread that mostly sleeps soon enough. The priority stays as a
reserve for a loop that is itself busy, such as a metanode's. The leader counts these times in ticks of 0.16 s, so they omit its own delays.
The direct sends were not measured by themselves.

## Results

The longest call on a survivor, in seconds. The lost node was the metanode.

| Fault | One machine at a load of about 170, `bench/fault_stalls.py` | 96 one-core machines with 4+2 stripes, `bench/scale/peak_load_stalls.py`, one run |
|---|---|---|
| Daemon killed | 0.2, 0.6, 0.6 | 0.8 |
| Stopped | 4.1, 4.3, 4.7 | 4.8, with its block server |
| Stopped with the leader | 6.7, 6.8, 7.7 | 8.3, with all daemons of both machines |

The 8.3 s were about 2.3 s for the election, 4.3 s for the leases that a new term must assume, and 1.5 s for the replay. The first row is the
gain of the release alone, and the others that of the lease alone. A stopped process still acknowledges TCP segments; no partition was measured.
