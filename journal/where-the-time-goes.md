# Where the time goes on 700 machines

## Question and method

What limits the main job at its full size in the release? One run of `3a780cc8`. [The first run](first-run-on-700-machines.md) describes the machines and the samples. Each run had other machines, so the
differences between runs include those of the machines; their probes wrote 145.5, 140.2 and 145.7 MB/s on the median machine.

| GB/s | Terrain | Checkpoint | Read-back | Changed before it |
|---|---|---|---|---|
| `6038575b` | 25.5 | 24.9 | 21.9 | |
| `66134a06` | 27.1 | 24.1 | 53.4 | [Shared fetches of mappings](shared-mapping-fetches.md), [placement](writers-on-700-machines.md), [roles](hot-metanodes.md) |
| `3a780cc8` | 32.6 | 37.4 | 63.8 | [Damped weights and fewer messages](late-collapse.md), [the cold read](cold-terrain-read.md), [batched confirmations](leader-failover-at-scale.md) |

The changes of one row were not timed one by one. The second run also had a leader with a core of a third of the median speed, and a metanode that lost 14% of its time to its hypervisor, against 1% in the third.

**The limit** is the time for a machine's bytes at the rate of the median machine of `stripe_probe`, which ran just before: 145.7 MB/s for writes and 164.1 for reads. Ranks cannot move, so the second limit uses the probe's slowest
machine: 90.0 and 64.3 MB/s. The probe writes 16 + 2 shards instead of 16 + 3, and connects before its clock starts.

## The table

| | Cold terrain | Checkpoint | Read-back |
|---|---|---|---|
| Size | 200 GB | 3,011 GB | 3,011 GB |
| Duration; rate | 6.2 s; 32.6 GB/s | 80.6 s; 37.4 GB/s | 47.2 s; 63.8 GB/s |
| Limit; duration / limit | 1.7 s; 3.5 | 29.5 s; 2.7 | 26.2 s; 1.8 |
| The same for the probe's slowest machine | 4.4 s; 1.4 | 47.8 s; 1.7 | 66.9 s; 0.7 |
| 50%, 90% and all of the machines had finished after | 4.6, 5.2, 6.2 s | 69.9, 73.6, 80.6 s | 37.2, 39.5, 47.2 s |
| `read` or `write`: p50; p99 | 127; 891 ms | 128; 615 ms | 141; 411 ms |
| Append: p50; p99 | | 134; 365 ms | |
| `open`: p50; p99 | 740; 757 ms | 932; 1,786 ms | 691; 886 ms |
| **The mean machine until the 90% mark, % of its cores** | | | |
| Computing: node; block server; ranks | 10.2; 6.1; 1.0 | 8.9; 8.0; 0.8 | 11.7; 7.5; 1.6 |
| Sending: the tunnel and other processes; kernel threads, which also serve the disk | 29.1; 9.7 | 30.5; 16.9 | 34.1; 12.5 |
| Stolen by the hypervisor | 13.6 | 7.7 | 15.8 |
| Idle; of that with disk requests in flight | 30.7; 0.8 | 28.3; 3.7 | 17.8; 0.9 |
| Sent MB/s; share of the time with a busy disk | 57; 14% | 67; 41% | 110; 19% |
| **The mean rank until the 90% mark, % of its time** | | | |
| `open` | 12.0 | 2.5 | 1.4 |
| `read` or `write` | 68.7 | 46.4 | 89.0 |
| Of that: storing the payload; a region; the log; the token; the size | | 35.2; 1.3; 4.7; 0.5; 0.3 | |
| Its own append; the kernel's lock for another rank's append | | 20.4; 23.6 | |
| Between calls; finished | 2.4; 16.9 | 0.9; 6.0 | 2.5; 7.1 |
| **The last 70 machines** | | | |
| Over 15% of their CPU time was stolen | 66 | 13 | 65 |
| A core below 0.7 of the median speed | 0 | 2 | 1 |
| More work, or a fault | 0 | 0 | 0 |
| None of these: they waited for others | 4 | 55 | 4 |

| Seconds of the checkpoint | GB/s | |
|---|---|---|
| 0 to 4 | 2 | The opens, and first writes of 1.2 s |
| 4 to 56 | 37, then 44 to 50 | A relayed append took 60 ms. |
| 56 to 68 | 37 to 41 | The mean write rose from 135 to 190 ms, probably as the fastest disks filled. |
| 68 to 81 | 25, falling to 0 | The tail |

## What stands in the way

| Obstacle | Measurement | What could remove it |
|---|---|---|
| The kernel runs a mount's appends in turn. | 912 appends of 60 ms are 55 s, and the ranks spent 44% of their time in them. The commit took 16 ms, the announcement to the monitor 15, and the queue 3. | [The ideas that remain](hot-metanodes.md#what-remains). With `O_APPEND` open, the monitor's node cannot use the size marker. |
| The start and the tail | 4 s and 7 s of 81. Without either, the rate would be 39 to 41 GB/s. | Ranks cannot leave a slow machine. |
| The CPU of the machines | 28% was idle, and the daemons used a quarter of the busy time. | A network without a tunnel in user space |
| The three managers' machines | 56 to 78% busy or stolen, mostly in the tunnel. The token server gets a request for each write. | More cores, which were not tried |
| The terrain's connections | [Nearby placement](cold-terrain-read.md#the-result-on-700-machines) reached 40.2 GB/s. | It costs durability. |

## Faults

A second checkpoint on a new cluster was limited to 62 s, and wrote 815 GB. It had reached 41 GB/s before the first fault. Every acknowledged byte was verified after a restart of the two machines.

| At | Fault | Longest call elsewhere, until the next fault | Rate meanwhile | Failed calls elsewhere | On 253 machines |
|---|---|---|---|---|---|
| 12 s | A writer's daemon is paused for 40 s, and expelled | 4.7 s | 13.7 GB/s | 0 | 4.0 s |
| 28 s | The machine of the checkpoint's metanode loses power, with its manager and token server | 12.4 s | 8.8 GB/s | 0 | 5.3 s |
| 48 s | A machine with a block server and four ranks loses power | 4.8 s | 13.6 GB/s | 0 | 4.5 s |

**The rate did not return.** After the pause, the median append took 0.44 to 0.6 s instead of 0.1, and the job had 20 to 23 GB/s. After the power loss it had 14 to 18.
The stall had made the monitor's machine look idle, so the log's role went there at 16 s, and at 20 s to another manager's machine. That one had already been saturated without it, probably by the checkpoint's token server,
as [once before](late-collapse.md). A commit took about 40 ms there instead of 16, and so did the announcement. The power loss then removed the only other spare node but the leader's, where the checkpoint's role ended.
Ignoring the loads that are measured during a stall, or more cores for the managers, might avoid this. Neither was tried.
On 253 machines the rate stayed at 13 to 15 GB/s, as without faults.

The run of `66134a06` killed the metanode's machine and, 13 s later, the leader's, and calls took up to 32 s. [Two causes](leader-failover-at-scale.md) are fixed, but the leader's death has not been repeated at this size.

The link of a machine was cut before its power, so that its peers got no reset. A rank in a FUSE call cannot be frozen, so the storage machine's ranks and mount daemon were killed 0.6 s before its block server.
The discarding of its unsynced writes then reported a busy disk, and finished when it was repeated.

## Wrong guesses

- After the first run we blamed the leader's work for the late collapse, and reduced it. The second run collapsed at the same point, because [the weights oscillated](late-collapse.md).
- The shared fetches of mappings gained nothing on 64 machines, and 2.4 times on 700. A run of the wrong size had nearly refuted them.
- We predicted 29 GB/s for the third run, from appends of 82 ms. They took 60 ms, with fewer flushes at the metanode and a better machine.
