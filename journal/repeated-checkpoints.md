# Slow checkpoints after one stall of a block server

## Problem

On one machine with 16 mounts and six disks in memory, the second and third of four checkpoints [lost a quarter to two fifths](writers-on-700-machines.md#the-cost-on-one-machine) of their rate in two runs of three, and the fourth lost less.
Those runs recorded no counters.

## Counters

The same job ran five checkpoints on each new cluster, on a host with a load average above 100, so only its counters are evidence. A stripe of 4 + 2 writes 1.51 bytes for each byte.

| Version | Disks marked as slow, by all nodes | Bytes written for each byte |
|---|---|---|
| `66134a06` | 0, 0, 1, 0, 3 | 1.53, 1.52, 1.52, 1.51, 1.53 |
| `66134a06` | 36, 22, 48, 23, 42 | 1.95, 2.32, 2.32, 2.19, 2.28 |
| An earlier build of the same day | 14, 33, 25, 27, 35 | 1.58, 2.04, 2.47, 1.97, 2.08 |

| Guess | Result |
|---|---|
| New pages of tmpfs | No. The disk files are preallocated, and their size in blocks never changed. |
| The deletion of the previous checkpoint | No sign. The managers used about 0.4 s of CPU time for each cycle, with or without a deletion, against 38 s for all daemons. |
| Narrowed stripes | Yes. A node [avoided a slow disk](slow-block-server.md) for 10 s, which is about two and a half cycles, and then still used up its narrowed regions. |

With 3 + 2, each of five disks gets a third of the bytes in place of a quarter, so a job that the block servers limit loses 25%. With 2 + 2 it loses half. That matches the sizes and the duration of the losses.
**That the two idle runs had such a stall is inferred.** A forecast with minutes between its checkpoints would have lost only the rest of one.

## Options

| Option | Verdict |
|---|---|
| A stricter detection | Not built. It would delay the reaction to a disk that is slow. |
| A shorter avoidance everywhere | Rejected. With spare disks it costs nothing, while each detection retires a region. |
| Compare the rates with and without the disk | Not built. It would also stop the avoidance of a disk that is only slightly slower and so collects the queue, but the rate depends on all other writers. |
| **If the stripe is narrowed, try the disk again after 1 s** | Chosen. A second detection within 10 s lasts as before. A disk that stays slow stalls one more piece of each writer, once. |

## Result

Three mounts wrote checkpoints of 1 GiB, and one block server was stopped for 0.4 s during the second. The versions alternated. The values are the bytes written for each byte.

| Checkpoint | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before | 1.50, 1.52 | 1.67, 1.68 | 1.69, 1.67 | 1.67, 1.65 | 1.57, 1.56 |
| After | 1.51, 1.51 | 1.59, 1.57 | 1.51, 1.51 | 1.53, 1.52 | 1.51, 1.51 |

There were only two runs of each. The rates, 309 to 459 MB/s, followed the load of the host, and show no difference. The cost of the second detection to the case `slow_server` was not measured.
