# Faults at the peak of a checkpoint on 256 mounts

## Method

The stalls after a fault had been measured with at most 96 mounts, and mostly with stopped processes, which still acknowledge TCP segments. `bench/checkpoint_faults.py` gives each process a network namespace, drops its packets before it kills it,
and verifies every acknowledged byte afterwards. The namespaces are routed: a bridge would need a neighbor entry for each pair.

The ranks write 64 to 512 KiB in each step. One machine would need seconds for a step of 256 writes of 1 to 8 MiB, and that time would be a part of every stall.

## Results

256 mounts, 16 block servers in 8 failure groups, 3 managers and default settings, on 32 cores that other work kept at a load average of 100 to 180. Each row is one run. No call failed on a node for which the target forbids that.

| Fault | Target | Result | Includes [the leader's changes](leader-failover-at-scale.md) |
|---|---|---|---|
| The metanode loses power | 5 s | 4.88 s | Only the bound of the leases |
| A rack: 2 block servers and 32 nodes | 5 s | 4.41 s | The same |
| The leader and the metanode | 8 s | 6.46 s | The same |
| A third of the nodes cannot reach the others | 10 s | 8.91 s | The same |
| One node has no link for 25 s | No failed call | None; 4.44 s on the others | All |
| No node has a link for 25 s | No failed call | None | All |
| One link is down and up for 1 s in turn | 0.8 of the rate | 0.81 | Only the bound of the leases |
| One link has 1 MB/s | 0.8 | 0.85 over 20 s; **0.72** in an earlier run | All; only the bound |
| One node runs for a tenth of the time | 0.8 | 1.65 | All |

The other load changed the rates by a factor of two within a run, which explains the last figure. So the three shares show no more than that the others continue, and [the simulator's](slow-watchers.md#results) are more exact.
Behind the slow link, the others had about 0.6 of their rate for the first 8 s, until the metanode named that watcher.

| Smaller clusters, one run each | 24 mounts before the leader's changes, s | 48 mounts after them, s |
|---|---|---|
| The leader | 2.17 | 0.52 |
| The leader and the metanode | 6.94 | 4.73 |
| The leader and a rack | 6.83 | 5.12 |

The first run with 256 mounts shared one scheduling group with the other load, and the leader lost its lease without any fault. The script now has a group of its own.

## Recorded histories

Three runs of `tests/audit/run_audit.py` with lapses, of 200 s each: the scenario `lapses` with the mixes `nodes` and `all`, and `metadata-pages` with `nodes`. They had 51 faults, 284,627 calls, 21 lapses, 19 resumptions,
one expulsion after `expulsion_timeout`, and no violation or duplicate append.

An earlier run of `metadata-pages` had three calls with EIO that nobody traced. This one had none, and no node logged a lost claim, so their cause is still unconfirmed.

## A frozen machine

A tool that freezes a cgroup before it kills its processes times out under load. The kernel cannot freeze a rank that waits for a frozen FUSE daemon: the group was not frozen after 10 s. After SIGKILL the ranks exited in 1.4 s.

## An idle machine

3f58fc79 with 256 mounts on 32 idle cores, one run of each. No call failed.

| Fault | Result |
|---|---|
| The metanode; the leader; a rack | 4.38 s; 2.61 s; 4.30 s |
| The leader and the metanode | 5.22 s |
| A third of the nodes | 8.57 s |
| One node for 25 s | 4.21 s on the others |
| A link that flaps each second | 0.92 of the rate from second 5 on |
| A link of 1 MB/s | **0.62**, and 0.82 from second 7 on |

The checkpoint filled its share of the space after 17 s, which voided the flapping link's overall share of 0.60. The script now measures only until the first rank has finished. The cut of all nodes showed a rate of 0 before the fault,
because the script took the monitor for the only unaffected rank. That is corrected too.

If the flapping node is the metanode, nothing helps yet: a run with 16 mounts had 0.17 of the rate. The role does not leave such a node.
