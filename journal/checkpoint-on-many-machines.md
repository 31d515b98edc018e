# The checkpoint on 96 one-core machines

## Problem

The checkpoint was [18% slower](rebuild-on-many-machines.md#runs) than at `d6dd66b`. The suspects were the new placement, size announcements, time reports,
shard allocation, frame checksums and disk threads. The cause is the **size announcements** of a file that is open `O_RDWR`. No small change that we
tried removes their cost, so none was kept.

## Method

Clusters of `d6dd66b` and `5d4cac2` ran on the same 96 machines, with disks of 5 GiB, and the benchmark alternated between them. Temporary switches selected
each variant in the running daemons. A run writes 4 GiB of terrain and then a checkpoint of 12 GiB, with its log and monitor. Only series E read it back.

`--creator-rank` fixed the metanode, because its machine changes the rate by up to 30%. Each round of a series had another one. Two runs of one variant still
differ by about 10%, so a mean of three shows no smaller effect. The network is a user-space tunnel on the same core, and processor speeds differ by up to a
factor of 2. In C and D only the cluster of `5d4cac2` was newly formatted, which may favour `d6dd66b`.

## Runs

Checkpoint in MB/s, for the same three metanodes in each row. The ratio is the geometric mean against `d6dd66b`, which opens the file `O_WRONLY`. The others
open it `O_RDWR` unless stated. An asterisk marks a variant that breaks a guarantee, and only bounds a gain.

| Series | Variant | Runs | Ratio |
|---|---|---|---|
| A | `d6dd66b` | 1,569, 1,697, 1,561 | |
| | `5d4cac2` | 1,411, 1,349, 1,233 | 0.83 |
| | `O_WRONLY` | 1,412, 1,625, 1,738 | **0.99** |
| | `O_WRONLY`, placement without jitter | 1,332, 1,666, 1,561 | 0.94 |
| | `O_WRONLY`, no time report and no correction of the append position\* | 1,568, 1,726, 1,504 | 0.99 |
| | The write does not wait for its size report\* | 1,374, 1,535, 1,412 | 0.89 |
| | Eight announcements in flight | 1,401, 1,452, 1,297 | 0.86 |
| | No relays for notices | 1,045, 1,265, 1,159 | 0.72 |
| B | `d6dd66b` | 1,646, 1,801, 1,530 | |
| | `5d4cac2` | 1,572, 1,401, 1,091 | 0.81 |
| | Notice groups of 12 instead of 64, as in the rest of B | 1,299, 1,470, 1,076 | 0.77 |
| | The size report does not wait for the time report | 1,404, 1,406, 1,055 | 0.77 |
| | One report for time and size\* | 1,421, 1,363, 1,165 | 0.79 |
| | One report, and three announcements in flight\* | 1,462, 1,458, 1,220 | 0.83 |
| | One report, and all appends relayed in groups of 12\* | 1,249, 1,492, 1,075 | 0.76 |
| | One report, and no correction of the append position\* | 1,513, 1,472, 1,158 | 0.83 |
| C | `d6dd66b` | 1,651, 1,824, 1,459 | |
| | `5d4cac2` | 1,363, 1,401, 1,013 | 0.76 |
| | Watchers answer without telling their kernels\* | 1,291, 1,437, 1,048 | 0.76 |
| | All threads of each node at nice -15 | 1,562, 1,530, 1,186 | 0.86 |
| D | `d6dd66b` | 1,830, 1,953, 1,542 | |
| | `5d4cac2` | 1,354, 1,293, 1,154 | 0.72 |
| | Flush interval of 1 s | 1,206, 1,466, 1,246 | 0.74 |
| | That, and one report\* | 1,416, 1,604, 1,413 | 0.84 |
| | The main thread of each node at nice -15 | 1,336, 1,544, 1,318 | 0.79 |
| | All three\* | 1,647, 1,678, 1,391 | 0.89 |

"One report" omits the check for a later change time, which in the product can cost a further report and a commit.

Series E repeated the flush interval with seven other metanodes, in alternating order. Every byte was verified. The ratio of the checkpoints is 1.01.

| Flush interval | Checkpoint | Read-back |
|---|---|---|
| 100 ms | 1,322, 1,303, 1,190, 1,303, 1,086, 1,383, 1,170 | 2,311, 2,483, 2,814, 2,805, 2,359, 2,765, 2,702 |
| 1 s | 1,356, 1,299, 1,349, 1,279, 1,096, 1,171, 1,302 | 2,143, 2,346, 2,762, 2,690, 2,519, 3,068, 2,543 |

## Where the time goes

| Mean of a write in a run of A to D, ms | Payload | Log record and time report | Size report and announcement |
|---|---|---|---|
| `O_RDWR` | 95 to 118 | 26 to 57 | 51 to 84 |
| `O_WRONLY` | 100 to 112 | 33 to 41 | 0 to 1 |
| `O_WRONLY`, no time report | 111 to 114 | 6 | 8 to 15 |

- **The metanode's core is saturated.** Its machine was 5 to 16% idle, and the median machine 54 to 66%. A call to it takes 30 to 50 ms, and a log record 6 ms.
  It was nearly as busy at `d6dd66b`, where a profile showed half of the core in the tunnel and its kernel workers, and 11% in the node's main thread. But
  there a step waited for it once, for the append. Now it waits up to three times, and the announcement also starts and ends there.
- **An announcement takes about 100 ms,** and they follow each other without a gap. It lasts as long as the slowest of 96 watchers. In one run, a relay's
  call took 10 ms at the median and 90 ms at the 99th percentile. The kernel's part was 0.1 and 23 ms.
- **Announcements keep the ranks in step.** With `O_WRONLY`, the first rank ends 1.3 to 2.1 s before the last. With `O_RDWR` they end within 0.4 to 0.6 s in most runs,
  so even the fastest rank is limited by them.

## Wrong guesses

- `O_WRONLY` had seemed to gain nothing. Those runs did not fix the metanode, whose effect is as large as the loss.
- Placement is not the cause: removing the jitter gained nothing. Shard allocation, checksums and disk threads were not switched off, but the `O_WRONLY`
  runs include them. Three runs cannot exclude a cost of 5%.
- The relay of 64 watchers was suspected. With groups of 12 an announcement took as long. Without relays the checkpoint was slower still.
- The first run with a longer flush interval gained 8%. We wrote a flush delay that grows with the number of writers, and discarded it after series E.

## What the figures suggest

[Streaming writers](streaming-writers.md) records what was built later. Even a write that does not wait reached only 0.89, so the messages cost about as much as the wait.

| Design | Evidence | Open problem |
|---|---|---|
| Raise the priority of the node's event loop | 10% (main thread), and 14% (all threads) | It changes the timing of every mount, and its polling would preempt applications. `d6dd66b` was not tried with it. |
| One report for an extending write | Nothing in B, and 13% on top of the longer flush interval in D | A time is published under the write pin, which must not be held during an announcement. |
| Send reports and flushes through the relays, one message for each group | Follows from the saturated metanode | Relaying only the appends gained nothing. |
| Place few shards on the machine of a busy metanode | The tunnel takes half of its core. The share of shard traffic in that is not known. | The space manager does not know the metanodes. |
| Give watchers a size above the true one, so that most extensions need no announcement | The only design that removes the messages. `O_WRONLY` is its bound. | [A `stat` must lower that size first](cycle-regression.md#not-built). |

A metanode on a machine with several cores, and a file that `ftruncate` has given its final size, were not measured.
