# The first run on 700 machines

## Question and method

What limits the main job at its full size? One run of `6038575b` with a first version of the [spare nodes](../docs/internals/metanode-role.md), and without the later changes to placement and reads.

700 virtual machines with two cores each had a node, a block server and four ranks. Three more had a manager and an idle mount. Traffic passes through a user-space tunnel on the same cores, which
connects to a peer at its first packet. Processor speeds differ by up to a factor of 2. Every byte was verified from another machine.

`bench/scale_out.py series` stored each call, and sampled the CPU times, the network, the disk and the daemons' waits of each machine every 2 s, at 0.3% of its CPU. `bench/scale_report.py --breakdown` prints the tables.
The samples lack the managers' machines, because of a bug that is fixed since, so these have only totals for each phase.

**The limit** is the time for a machine's bytes at the rate of the median machine of `stripe_probe`, which moved 600 MiB for each machine over the same links and disks just before, with four calls in flight:
145.5 MB/s for writes and 158.6 for reads. It assumes that work can be moved off the slow machines. Ranks cannot move, so the second limit uses the probe's slowest machine: 90.0 and 87.4 MB/s.
Both are optimistic: the probe writes 16 + 2 shards instead of 16 + 3, overwrites a written file, has 24 or 48 peers, and connects before its clock starts.

## The table

| | Cold terrain | Checkpoint | Read-back |
|---|---|---|---|
| Size | 200 GB | 3,011 GB | 3,011 GB |
| Duration; rate | 7.9 s; 25.5 GB/s | 121.1 s; 24.9 GB/s | 137.5 s; 21.9 GB/s |
| Limit; duration / limit | 1.8 s; 4.4 | 29.6 s; 4.1 | 27.1 s; 5.1 |
| The same for the probe's slowest machine | 3.3 s; 2.4 | 47.8 s; 2.5 | 49.2 s; 2.8 |
| 50%, 90% and all of the machines had finished after | 5.6, 6.2, 7.9 s | 103.1, 107.6, 121.1 s | 130.7, 133.2, 137.5 s |
| `read` or `write`: p50; p99 | 178; 1,017 ms | 128; 2,845 ms | 449; 1,739 ms |
| Append: p50; p99 | | 173; 1,496 ms | |
| `open`: p50; p99 | 795; 1,238 ms | 2,093; 4,343 ms | 1,071; 1,574 ms |
| **The mean machine until the 90% mark, % of its cores** | | | |
| Computing: node; block server; ranks | 11.6; 6.6; 0.8 | 6.7; 6.2; 0.5 | 4.1; 2.8; 0.5 |
| Sending: the tunnel and other processes; kernel threads, which also serve the disk | 29.6; 9.7 | 25.1; 14.0 | 15.6; 6.3 |
| Stolen by the hypervisor | 14.4 | 5.0 | 2.7 |
| Idle; of that with disk requests in flight | 28.2; 0.6 | 43.3; 3.5 | 67.7; 0.9 |
| Sent MB/s; share of the time with a busy disk | 50; 13% | 46; 30% | 33; 11% |
| **The mean rank until the 90% mark, % of its time** | | | |
| `open` | 11.6 | 4.0 | 0.7 |
| `read` or `write` | 71.3 | 45.6 | 96.0 |
| Of that: storing the payload; a region; the log; the token; the size | | 27.9; 10.6; 3.3; 0.5; 0.2 | |
| Of that: in the metanode | 0 | | About 55 |
| Its own append; the kernel's lock for another rank's append | | 17.7; 27.1 | |
| Between calls; finished | 2.4; 14.8 | 0.5; 5.1 | 1.2; 2.2 |
| **The last 70 machines** | | | |
| Over 15% of their CPU time was stolen | 49 | 16 | 18 |
| A core below 0.7 of the median speed | 2 | 0 | 8 |
| More work, or a fault | 0 | 0 | 0 |
| None of these: they waited for others | 19 | 54 | 44 |

The metanode's share of the read-back is the sum of its request latencies, divided by the time of all ranks.

**The machines mostly waited.** The tail is 21% of the terrain read, 11% of the checkpoint and 3% of the read-back. The last five machines of the checkpoint lost 22 to 36% of their CPU time.

## The checkpoint

| Seconds | GB/s | Cause |
|---|---|---|
| 0 to 18 | Under 8 | The opens took 4.2 s. Then the metanode roles passed over four data machines before they reached a spare node, while the median append took 0.5 to 2.2 s. |
| 20 to 52 | 36 to 40 | Appends. A relayed one took 71 ms, and the kernel runs those of a mount in turn, which allows 4.7 MB in 71 ms on each machine, or 46 GB/s. |
| 52 to 104 | 35, falling to 21 | From 60 s on, the ranks waited 7 to 40% of their time for regions, in bursts. |
| 104 to 121 | Under 16 | The tail |

The leader's event loop ran for 59 s, and waited 38 s for a core. For 20,012 reservations it made 117,829 allocation calls, and wrote 1.7 GB of metadata in 48 checkpoints. Meanwhile it scrubbed 2.9 GB and
rebalanced 1.9 GB. That the bursts are its checkpoints is a guess, which the missing samples would have tested.

A node opened 418 connections. The slowest machines had the minimum weight, and still stored 0.9 of the median, because the limit of the imbalance overrode it.

## The read-back

The metanode answered 703,000 requests, one for each read, in a mean of 300 ms, while its node used 0.2 cores. Its role moved 45 times between saturated data machines. Each holder started with an empty cache, and read
430 pages of the block map, mostly one request after another under the inode's lock. All readers therefore finished together. [Shared fetches](shared-mapping-fetches.md) has the changes.

## The terrain

The opens took 0.8 s, the rate needed 2 s more to rise, stayed at 46 to 53 GB/s for 3 s, and the tail took 1.7 s. A reader's 273 MiB come from about 17 writers, so each node opened 314 connections.
The tunnel used 30% of the cores for 50 MB/s, against 33% for 133 MB/s on 24 such machines. A quarter of the reads hedged. The terrain's own write took 18 s; its ranks spent about 40% of that before their first write, or between writes.

## Faults

A second checkpoint on a new cluster was limited to 70 s, and wrote 648 GB at 9.0 GB/s. Its opens took up to 23.5 s, so the first two faults met a job that had not started everywhere. In its steady part, the ranks
waited half of their time for tokens, against 1% in the first one; the file's token server was probably the leader. Every acknowledged byte was verified.

| Fault | Longest call elsewhere, until the next event | Failed calls elsewhere | On that machine |
|---|---|---|---|
| A writer's daemon is paused for 25 s | 12.8 s | 0 | 0 |
| Another is paused for 40 s, and expelled | 5.9 s; 15.9 s from the first one's resumption until the kill | 0 | 4, with EIO |
| The leader's machine is killed | 17.3 s | 0 | |
| The metanode is killed | Not run: the script did not find the role on a spare node | | |

## Wrong guesses

- On [253 machines](slow-machines.md) the slowest machines set every rate, and we expected the same here. At 700, single servers saturate first: the metanode of the log, the leader, and the metanode of the block map.
- We expected the number of mappings to limit the read-back's metanode. Its CPU was idle, and it waited for pages.
