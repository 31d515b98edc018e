# Watchers that nobody waits for

## Problem

An extension returns only when the kernel of every watcher has its size. That has two costs:

- One node whose daemon runs for 20 ms in every 320 ms, and has an idle read-only descriptor of a log, cut the appends of three other nodes from 2,026
  to 70 a second (`8f8e13f`).
- With `O_RDWR`, all ranks of a checkpoint watch it. The prototype of wide stripes reached 0.73 of its `O_WRONLY` rate.

A node needs no announcement if its kernel's size is a marker near 2^63, because every read then sends a request.

## Options

| Option | Result |
|---|---|
| Expel the slow watcher | Not built. Its writable descriptors and locks would be lost for a delay. |
| End the suspension at every GETATTR and LOOKUP | Not built. The monitor's node would always watch, and one watcher costs every writer its size delegation. |
| Give lookups a new node id under the marker, as after an expulsion | Not built. It avoids EOVERFLOW, but `/proc` shows the descriptors as deleted, and inotify watches miss calls. |
| The prototype: a controller with three modes for each node id, beside the suspension for stalled changes | It had its own way to remove a marker, returned zeros when a 4 s wait expired, and gave EOVERFLOW to 32-bit opens. |
| **One suspension with three causes** | Chosen. `SizeSuspender` decides, outside `src/fuse`, so the simulator covers it. The adapter sets an event when a call needs the size, and removes the marker like the supervisor's. |

The kernel checks `O_LARGEFILE` before it sends OPEN, but `default_permissions` sends a GETATTR before that. So the GETATTR of a thread with 32-bit pointers ends
the suspension, and a new one waits for the threads of earlier GETATTR replies. That wait also replaced a splice barrier, which searched the whole machine.

The prototype sent SIGXFSZ itself for a truncation beyond `RLIMIT_FSIZE`. That was dropped, because the daemon changes no application. Its repair of the file position after an
append had been removed for the same reason, so an append at the marker fails with EINTR. The marker has the low 32 bits of the last size, which keeps `FIONREAD` a past value.

## What counts as slow

| Signal | Verdict |
|---|---|
| The time to answer an announcement, measured by the metanode | Not built. A healthy checkpoint on 700 machines needs 142 ms, a slow metanode makes every watcher look slow, and a log has no second watcher to compare with. |
| CPU utilization | Not built. Every machine of a checkpoint is saturated, and a stopped or throttled daemon leaves its machine idle. |
| **Late timers on the watcher's event loop** | Chosen. The node also sees its own recovery, without an announcement. It misses a slow link. |

Stalls of 50 ms without a break, stalls of 200 ms for half of the time, and two pauses of 1.5 s do not count (`SizeSuspensionTest`).

## Measurements

The slow node from above, on a machine with a load average over 100. The 10 s with the descriptor include the time to detect the slow node.

| Appends per second | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Without the descriptor | 2,334 | 2,510 | 2,492 |
| With it | 1,631 | 1,944 | 1,609 |

The checkpoint on 96 one-core machines with the log and the monitor, in alternating runs, with every byte verified:

| Stripe, size for each machine | Mode | MB/s for each machine | Median write, ms |
|---|---|---|---|
| 4+2, 150 MiB | `O_RDWR` | 19.2, 19.3 | 174, 188 |
| | `use_size_marker` | 19.8, 20.2 | 123, 123 |
| | `O_WRONLY` | 20.9, 18.8 | 118, 122 |
| 16+3, 150 MiB (`adc2b2f`) | `O_RDWR` | 19.6, 20.1, 20.2 | 146, 129, 142 |
| | `use_size_marker` | 23.1, 28.6, 24.1 | 93, 101, 92 |
| | `O_WRONLY` | 25.2, 28.2, 25.2 | 93, 101, 88 |

With 16+3, the setting gains 1.2 at the median, and reaches 0.96 of `O_WRONLY`. A write waits 1 to 3 ms for its size on average, instead of 40 to 55 ms.
Both runs above 28 MB/s had appends of 20 ms instead of about 40 ms. With 4+2, the gain is within the noise. No node counted as slow in the nine runs with 16+3.

## Wrong guesses

- A suspended node seemed to be just a node that does not watch. But it still reads, and the code assumed that every reader hears of each truncation.
  It compared a size of the new generation with an announcement of the old one, and showed a write before the other kernels had its size (simulator
  seed 392). The reply with the mappings now carries their generation. The first 40 seeds with the setting had passed.
- Only `open` had registered a watcher, so no answer of "not watching" could overlap a registration. The end of a suspension can overlap a close, and
  the node then believed in a registration that the metanode had dropped (seed 6022 with `--timeouts`). Resetting the flag at the end of the suspension
  did not help. A counter of cancellations now invalidates the reply.
- The removal of the supervisor's marker seemed sufficient, and all ported tests passed. A stress run with random calls during 491 suspensions gave 13 EIO in 807
  `sendfile` calls, all with an extending writer on the same mount. Its reply raised the size while the agent waited for the last page. That reply now waits
  for the agent: 0 errors in 612 calls and 360 suspensions. One of those 179 files took over 2 s on the loaded machine, for a reason that was not found.
- The suspension dropped the pages after the newest known size. The zeros of the last page begin at the kernel's size, which can be lower.

## Removal of the option

`use_size_marker` was deleted in 0.6.0. Under the marker, `statx` with `AT_STATX_DONT_SYNC`, `FIONREAD` and `RLIMIT_FSIZE` are inexact, and the option chose that for speed alone. A test at scale also saw `sendfile` fail
with EINTR only with it. Ranks that extend one file with `O_RDWR` wait for announcements again, as they do by default. The key `atomic_write_size`, which had no effect, went with it.

The markers for slow nodes and links stay, because their removal has not been measured. The tests of the marker now make a node a slow watcher by pausing it during announcements. The simulator and the audit
reach these markers only through their faults, and the audit's scenarios `marker-default` and `marker-kernel-data` are deleted.
