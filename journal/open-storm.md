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

## Not done

The whole job of 700 x 24 ranks makes only about 2,200 writes a second. At 128 x 24 on disks of 512 MiB, a write of 4 KiB waited 280 to 470 ms for its metadata reservation: 12,288 writes caused 55,000 to 62,000
reservation requests, of which over 15,000 were refused. Such a write fills no row, so it passes through the writer's log, the metanode's log and a page of the block map. That load is what delays a late node's first open.
