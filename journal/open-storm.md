# The opens at the start of a job

## Problem

All ranks create and open one checkpoint and one log at once. At `d6fd493`, the last open of 192 mounts x 128 ranks took 14 s. There were two serial costs:

- Each node that lost the race to create a file took the directory's attribute token, and confirmed its request under the directory's lock.
- The ranks of a mount queue for the kernel's directory lock. Each sent a LOOKUP under it, which waited for a size query of all writers.

`gyrefs bench forecast` could not show this at full size, because it sent every rank the outcomes of all ranks, and had one connection for each.

## Creation of an existing name

Since `4d5983f5`, a first attempt gets EEXIST once the entry is durable, without a token or a stored result. A retry must store its failure, or its
delayed first attempt could create the file later. A prototype of this change alone cut the opens of 256 mounts with a round trip of 3 ms
from 3.8 s to 0.2 s (one run). The final code was not timed alone.

## Lookup of an open file

The prototypes ran 256 mounts x 32 ranks with that round trip, once each. The last open took 10.6 s without a change.

| Option | Result |
|---|---|
| Fetch the committed record | 11.3 s. Each lookup still waits for the metanode and the lock of an append. |
| A node's concurrent requests share a call | 11.3 s. The lookups are serial. |
| Reuse the last record without a check | 1.5 s, but it misses a remote `chmod`, which three tests detect. |
| Return the committed record, cached under the attribute token | Rejected from reading: after a truncation it starts a generation with a size that omits dirty writes, which lowers the kernel's size. |
| Repeat the kernel's known attributes while that cached record shows no other change | Chosen. Such a reply equals one that the kernel drops, which it may do at any time. Writers already hold the token for the mode. |

`bench/many_nodes.py open --nodes 32 --ranks-per-mount 64` timed the chosen option by itself, on top of `4d5983f5`. The runs alternated on 12 cores of a busy machine, and verified both files.

| Seconds | Without | With |
|---|---|---|
| Last open | 2.66, 2.53, 3.12 | 0.74, 0.78, 0.78 |
| Last close | 3.96, 3.87, 4.20 | 3.14, 3.51, 3.27 |

## The benchmark

A relay process on each mount merges the messages of its ranks, and each rank gets only what it verifies. Threads would have been simpler, but ranks that share
an address space are another workload. One machine has too few process ids for 89,600 ranks, so `--processes-per-mount` lets a process run several in turn.
700 x 128 ranks in 700 such processes verified every byte on tmpfs. They have not run with one process each.

## At full size

`d6fd493` alternated with all changes of this version on an idle machine with 32 cores, so these figures include the removal of the append confirmations. Each cell has three runs, in seconds. The timed build lacked the later fixes of lost locks, of the mount point's flag and of the [lease renewals](false-expulsions.md).

| | `d6fd493` | With the changes |
|---|---|---|
| 192 x 128 ranks that only open: last open | 2.79, 2.63, 2.68 | 1.45, 1.29, 1.35 |
| The same with three steps: last open | 13.14, 12.71, 12.85 | 3.90, 3.14, 5.05 |
| Its last close | 13.85, 13.14, 13.14 | 8.64, 8.42, 8.68 |
| 700 x 24 ranks with four writes of 4 KiB, disks of 2 GiB: median open | Not run | 3.46, 3.30, 4.01 |
| Its last open | Over 30 in an earlier run | 24.45, 8.70, 13.43 |
| Its last close | | 55.34, 23.27, 28.44 |

An independent, model-labelled trial ran remote renames, unlinks, `chmod`, truncations and a node kill beside over 30,000 reused lookups in each fault-free run, and found no stale result.

The chosen lookup was merged as `e0c78bdf`, and reverted as a suspect for [a wrong result](bugs/zeros-during-marker-transitions.md). That failure then occurred without it, so it
was applied again. The figures above include it.

## The other queries of an open

Each rank still made three exact queries: the GETATTR of the permission check for each file, and one in the OPEN of the checkpoint. Each commits the times, behind the write batches of the ranks that started earlier.
With 128 x 24 ranks on a saturated machine, the metanode's requests took 210 to 260 ms on average.

| Change | Result |
|---|---|
| Equal queries of a node share a call, and [they recall fewer delegations](stat-during-extension.md) | The metanode got 21,900 requests instead of 31,600 (128 x 24, one run). The last open did not gain: 3.67, 3.84 and 3.78 s against 3.93, 3.99 and 3.02 s for 192 x 128, and 12 and 16 s against 12 and 31 s for 700 x 24, alternating on an idle machine. |
| A GETATTR inside `openat` reuses the attributes as the LOOKUP does, and an OPEN beside another reader fetches no size | Only a node's first open of a file waits for its metanode. With both rows and the other speed work of this version, the last open of 32 x 64 ranks took 0.50 s against 0.71 s (one pair, on a busy machine). It has not been timed at 192 x 128 or 700 x 24. |

The first, cold run of 700 x 24 failed with EIO in an `open` for both versions of the first row. Its cause is unknown.
On 253 machines with both changes, the slowest open took 0.82 s with 4 ranks, and 1.0 s with one (one run each). `d6fd493` took 23 s with 4 ranks.

## On 700 machines

With 4 ranks on each, the two opens took 4.3 s, and 20 s in a second run. The timelines of the ranks and the counters of the metanodes showed two causes.

**Losers of the race still queued.** A creation checks for its name before it takes any token. All that arrive before the winner has applied its change pass that check. Each then acquired the metanode token of a new inode and the
directory's attribute token, which the lookups took back in between. Each of the two metanodes made 660 to 1,000 more token requests than other nodes, and the cluster 4,331 revokes. That took 2 s for each file.
One run of 700 x 24 mounts on a heavily loaded machine had 13,881 revokes and a token wait of 11 s. This is the likely cause of the EIO in the cold runs above, but no run has shown that error again.

A creation now waits for one of the same name that is in progress, and then finds the entry. In `RacingCreationTest`, 17 racing nodes cost the metanode three token requests.

**A first open made four exact queries,** for the LOOKUP, the GETATTR, the registration as a watcher, and the OPEN. In the second run the files existed, and a fifth of the nodes were writing after 2 s. From then on, a query waited for the
recall in progress, for its own, and for an announcement, each as slow as the slowest writer with its cold connections. Opens ended in bursts at 3.5, 7.5 and 8.5 s. The remaining nodes were caught by the two pauses that this run injected at 10 and 18 s.

| Option | Verdict |
|---|---|
| Let the reply to the registration carry the attributes | It saves one query of four. |
| Reuse the LOOKUP's attributes for the GETATTR | The same |
| **While two nodes watch, answer all four from the metanode's memory** | Chosen. No writer then has a size delegation, so the size is exact without a recall. Only the times are outdated, as they already were for a node's later opens. |

The simulator's watchers now get their first size in this way. A `stat` of such a file also needs only one exact query instead of two.

## Not done

With both changes and those for small writes, the last open of 700 x 24 ranks took 4.01 and 3.03 s on an idle machine, and the last close 18 to 20 s. That misses the target of 3 s. The earlier figures are not from alternating runs with these.
192 x 128 ranks and separate machines have not been timed again. A late open still waits for the recall from all writers every 8 s, and for the rebuild after a move of the role.
The load of the small writes themselves has [its own entry](congested-reservations.md).
