# Stripe classes

## Problem

Every region was 4 + 2, and a write was cut into pieces of 1 MiB. A write of 4 MiB sent 6 MiB in 24 messages, and on one-core machines
those bytes and messages limit the checkpoint. A prototype with 16 + 2 and one piece for a write had gained a factor of 1.18, but its data mover,
`df` and record recovery still assumed one stripe, its parity was the fault tolerance, and a single writer used only 18 disks.

## Parity

`bench/loss_probability.py` has the model of [the docs](../docs/durability.md). Annual probability of loss with full disks of 15 TB:

| Stripe | 40 disks | 700 disks | Without latent errors, 40 and 700 |
|---|---|---|---|
| 4 + 2 | 2.3e-5 | 2.5e-5 | 8.8e-8, 8.4e-7 |
| 4 + 3 | 3.4e-10 | 5.2e-11 | 2.2e-12, 4.6e-11 |
| 16 + 3 | 4.8e-7 | 2.6e-9 | 2.2e-9, 3.4e-10 |

We expected that small writes could keep 4 + 2, and that 700 disks would be the hard case. Both guesses were wrong. Latent errors dominate: with two
disks lost, one bad sector loses a row. And 40 disks rebuild 17 times more slowly, and share more stripes. The earlier estimate of 7e-8 for 16 + 3 on 700 disks
is reproduced by a fixed repair time of two hours. It is higher because the data mover in fact repairs the most degraded regions first.

| Option for small writes | Result |
|---|---|
| Keep 4 + 2 | Misses one in a million by a factor of 25 if small writes fill the cluster |
| 4 + 2, and copy all of it to 16 + 3 later | Not built. It doubles their traffic, and a degraded read of a small file would need 16 sectors instead of 4. |
| 4 + 3 | Chosen: one more message, and 17% more space |

## Ten failure groups

With one shard in each group, and two groups spare for a rebuild, a stripe has eight shards. These figures are arithmetic. The last column
is the file data that 16 disks in ten groups hold or receive, in units of one disk.

| Stripe | Bytes per byte | Objection | 16 disks |
|---|---|---|---|
| 4 + 2 | 1.5 | Two parity shards | 10.7 |
| 8 + 2 | 1.25 | The same, and no spare group. The groups with one disk are in every row. | 8 |
| 6 + 2 | 1.33 | Less durable than 4 + 2 | 12 |
| 6 + 3 | 1.5 | One spare group | 8 |
| 5 + 3 | 1.6 | An upgrade would lose capacity and speed | 10 |
| 8 + 4, two shards in a group | 1.5 | Saves messages, but no bytes | 10.7 |
| 12 + 4, two shards in a group | 1.33 | Needs 20 disks | |

Four parity shards survive two groups with two shards each, so we took the last two. For 16 disks, that gives up 12.5% of link-bound throughput
against 6 + 2, for a loss probability of 3.6e-11 instead of more than 2.3e-5. No table of cases is built in: the policy computes the
capacity of each candidate from the disk table, which also handles unequal groups. The speed of these two shapes was not measured.

## Measurements

96 one-core machines, each with a node and a block server, and a new cluster for each run. One binary, shortly after `7d838f4`, alternated between its
defaults and `max_data_shards = 4`, which gives the earlier stripes, pieces and reservations. It had placement by load, but not yet the streaming reads. All bytes were verified.

| MB/s for each machine | 4 + 2 | Classes | Ratio of medians |
|---|---|---|---|
| Checkpoint, 200 MiB each, `O_RDWR`, log and monitor | 20.5, 20.2, 20.0 | 24.1, 23.7, 22.9 | 1.18 |
| Its p99 write, ms | 395, 368, 450 | 270, 325, 320 | |
| Its read-back | 38.3, 36.0, 36.0 | 34.6, 34.3, 35.2 | 0.96 |
| One writer alone, 160 MiB | 75, 83, 74 | 118, 114, 94 | 1.53 |
| Its read-back | 149, 145, 154 | 139, 147, 130 | 0.93 |
| Records of 47,008 bytes, `O_WRONLY`, no log | 1.14, 1.14, 1.18 | 1.11, 1.31, 1.14 | 1.00 |

The read-back lost a little, presumably because that binary still read 1 MiB at a time, which is 16 requests instead of 4.
The width, the single piece and the reservation sizes were not measured separately, and neither were degraded reads.

## Reservations and rotation

Wide reservations start at a random 24 to 72 MiB, because ranks start together and would otherwise also ask together. They aim at 3 s, since
load weights act only on new regions. The cost is that a wide writer can run out of space during a leader failover.

The prototype gave each writer one region at a time, and found no clear gain from choosing among several by latency. Four regions for each of 700 writers would
quadruple the leader's work, while one confines a lone writer. So the leader, which sees all open regions, tells each writer how many to rotate.
The prototype also gained nothing clear from acknowledging 18 of 19 shards, which would weaken I1, or from pacing a piece's shards. Neither was built.

As one piece, a write was encoded by one thread, where its pieces had used four. The rows are now divided among idle cores. That was not timed:
the cluster's machines have one core, and the machine with 32 was overloaded.

## What failed

- When the leader refused a class, a write first took any other class that its node still had. Filling 24 small disks then stored 3.5% less than `df` had
  promised. Another class is now the last resort before ENOSPC, after the unused regions have been returned.
- `df` and preallocation cannot both use the wide rate unless preallocated writes are wide too. Withholding at the rate of 4 + 3 would refuse
  an `fallocate` above 68% of the free space, so small writes into withheld space use the wide class instead.
- A write of exactly 1 MiB needs 16.06 rows and takes 17. Logging that tail would save 6% of the space, but double the mappings, so it stays.
- One of 224 simulator seeds with wide stripes stalled a read for 60 s. Three shards of its region were invalid on healthy disks that had just received
  metadata replicas, and we suspected that those had overwritten data. That was a coincidence: the shards had been rebalanced, and the reader's layout was outdated.
  The leader loaded the region again for each extent of a lookup, each time behind all rebuild jobs, and the reader discarded every answer that took over 1 s.
  Doubling that timeout alone did not pass the seed. With one load for each region it does.
