# Which thread talks to /dev/fuse

## Problem

The kernel copies a write's data inside `read(2)` on the device, and the size of the next request is unknown. A
16 MiB copy must stay off the event loop, but a small request should not change threads.

## Options

One node, disks in memory, load average near 100 on 32 cores; median latency in microseconds of three
alternating runs.

| Reader | Cached 100-byte `pread` | `fstat` | 100-byte `write` | 4 MiB `write` |
|---|---|---|---|---|
| Always a worker | 161, 65, 84 | 167, 53, 44 | 328, 264, 381 | 8903, 9117, 8313 |
| The event loop, and workers for 8 requests after a large write | 75, 18, 25 | 77, 18, 25 | 213, 172, 334 | 9576, 9329, 9186 |

The second is the choice. The first large write after a quiet period is copied on the event loop. Dedicated
reader threads would save one switch per large write, which is negligible beside its milliseconds, and would
add threads to each of 700 nodes.

## Notifications

An invalidation waits for locked pages, so it cannot share a thread with anything that answers a READ. It has
the adapter's only thread. By reasoning, not by observation: if the daemon is killed during that wait, the thread
cannot exit, its descriptor table keeps the device open, and the READ is never failed. The thread therefore has a
private table with a clone of the device.

Answering every page READ without a token during an invalidation, and repeating the invalidation until none was
answered, need not end while a reader faults continuously. Restarting a pending READ instead can starve it under
a continuous writer. The tracker delays new READs, and settles only those that overlap the range or appear to
block the notification.
