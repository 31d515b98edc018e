# The cold terrain read on 700 machines

## Problem

700 two-core machines with 4 ranks each read a 200 GB file, 273 MiB each. 40 GB/s means 5.0 s. [The first run](first-run-on-700-machines.md) took 7.9 s, and a second one, of `66134a06`, 7.4 s (27.1 GB/s).
In that run the read-back of 3 TB reached 53.4 GB/s, so the [shared fetches](shared-mapping-fetches.md) had removed its limit. The two reads differ as follows.

| For the mean machine, second run | Terrain | Read-back |
|---|---|---|
| Steady rate, MB/s | 75 to 84 | 120 to 126 |
| Busy CPU s for each GB, with the tunnel | 28 | 12.7 |
| New RPC connections for each GB | 890 | 21 |
| Bytes fetched / bytes read | 1.11 | 1.01 |
| Hedges for each read | 0.24 | 0.03 |

From 2.5 to 4.5 s the machines had 0.11 idle cores, so depth or earlier connections could gain little: the work itself had to shrink. The first 2.5 s moved only about 35 MB. The median open took 0.96 s, the first read 0.73 s and the
second 0.44 s. Meanwhile the file's metanode answered 11.3 requests for each node, at about 0.15 s for each 700, and the leader's machine was saturated.

## Connections

A reader's 68 chunks come from 17 consecutive writers, whose stripes were independent. `patches/nearby-placement-model.patch`, on `66134a06`, extends the [fluid model](writers-on-700-machines.md#placement) with that reader.

| Placement in the model | Peers of a reader: median; maximum | Peers of a checkpoint's writer | Its stripes with two slow machines |
|---|---|---|---|
| Unchanged | 220; 238 | 35 | 6% |
| A writer starts on the 24 disks on each side of its own | 67; 99 | 35 | 5% |
| **Also a higher penalty for a new distant peer** | 56; 76 | 31 | 6% |
| The same with 16 on each side; with 32 | 45; 69 and 69; 91 | 30; 32 | 6%; 7% |

The stolen time of adjacent machines was uncorrelated (at most 0.05), so a neighborhood of 49 is not slow as a whole.

| Other option | Verdict |
|---|---|
| Always prefer the nearby disks | Rejected by reasoning: a terrain that one node writes would lie on 49 disks, from which 700 nodes read. |
| Only scale the penalty for a new connection | Not built: it starts at the fifth open region of a disk, so the first 150 writers would be placed anywhere. |
| Connect when the layouts arrive | Not built: it moves CPU time, and saves none. |
| Resolve host names without a thread for each | Not built, and its cost not measured. It falls with the connections. |

**The price.** A disk has about 96 stripe partners instead of 699, which bounds the sources of its rebuild. The shards are also less even. In the shaped network, 128 machines with one rank and 8 MB/s read 68 MiB each, once with each version:

| | `66134a06` | All changes |
|---|---|---|
| New connections; hedges, for each node | 164; 15.1 | 80; 3.4 |
| MB stored on a disk, 10th to 90th percentile | 83 to 89 | 81 to 93 |
| MB served by the median disk | 85 | 78 |
| End of the median machine; of the last, s | 12.4; 13.7 | 12.4; **14.9** |

So where links are the only limit and connections cost nothing, the last machine lost 9%, probably because a reader stays within a fuller neighborhood.

## Wasted bytes

**Hedges.** A read hedged 30 ms after its start while the mean latency was still 0, with all 16 shards outstanding. Three parity shards cannot replace those. It now waits until they can, and then as long again.
A larger initial latency was not built: it would only move the threshold, and delay the first read around a hung disk.

**Read-ahead beyond a rank's part** fetched 4 to 8 MiB that the next rank had read and evicted. It now ends where another run of the node began, which covers three ranks of four.

## Requests at the start

A trace of one node's calls showed 11 serial round trips in its opens, and four requests for mappings.

| Cause | Change |
|---|---|
| Each query first asked for a token on the whole file, and was denied. The file counted as contended for 5 s after its writes, and each reader's request extended that. | Such a request is denied only while a read grant would be exact, so not after the last writer's close. |
| Each rank fetched 32 mappings | The first read of 1 MiB or more fetches 256, on both sides. |
| One read in four met a new region, and waited for the leader | The first lookup includes the layouts of 16 reads. |
| The latency reports were 1,400 requests a second for the leader | 500 |
| The role of the job's directory moved twice during the checkpoint's opens, of 3.0 and 2.2 s, and all nodes connected to each new holder | A directory with over 32 users leaves only a slow node. Its move to a spare node was not built: new files would start there too, which changes where their roles end up. |

Shaped network, 28 machines with 4 ranks, 20 MB/s and a round trip of 10 ms, 137 MiB each. It is too small for nearby disks. The versions alternated on a loaded host, and **the changes were not timed one by one**; each count belongs to one or two of them.

| | `66134a06` | All changes |
|---|---|---|
| Duration, s | 10.57, 10.50, 10.38 | 8.54, 8.31, 8.25 |
| Hedges for each node | 46, 47, 47 | 3.3, 3.1, 2.3 |
| Bytes fetched / bytes read | 1.19, 1.20, 1.20 | 1.06, 1.06, 1.06 |
| Token requests for each node | 11.3, 11.8, 11.4 | 2.4, 3.6, 3.7 |
| Mapping fetches for each node | 3.9, 3.8, 3.9 | 1.0, 1.0, 1.0 |
| Median open, ms | 132, 169, 131 | 93, 119, 100 |

The last three changes of the list have no measured gain.

## Wrong guesses

- We expected the ramp to be the latency of first packets, to be hidden by connecting ahead. The CPU samples showed saturation instead.
- We expected the opens to wait for the recall from 700 closed writers. The metanode's latencies add up to only 0.1 s for each node.

## The result on 700 machines

One run of each build on the same machines, in this order. The probe's slowest machine needed 4.4 s for these bytes.

| | With nearby placement (`d93158f4`) | Without (`3a780cc8`) |
|---|---|---|
| Duration; rate | 5.0 s; 40.2 GB/s | 6.2 s; 32.6 GB/s |
| MB/s for each machine, from 20% to 80% of the bytes | 111 | 81 |
| Median open | 0.39 s | 0.74 s |
| 50% and 90% of the machines had finished after | 3.6 and 4.1 s | 4.6 and 5.2 s |

**Nearby placement is reverted all the same,** and kept as `patches/nearby-placement.patch`, which applies to `3a780cc8`. With 96 sources for a rebuild, the [model](../docs/durability.md) gives 16 + 3 stripes an annual loss
probability of 6.0e-7 instead of 2.6e-9 (`bench/loss_probability.py --disk-counts 96`, for seven such clusters). With the metadata that is 9e-7 instead of 2.8e-7, which leaves no margin to one in a million.
The gain is 1.2 s for each cycle, comes from connections that are unusually expensive in this tunnel, and was a loss of 9% on links alone.

What remains is the start, in which each node sends three to five serial requests to one metanode, and the machines whose hypervisor takes their time: 66 of the last 70.
