# The thread switches of a small call

## Problem

700 mounts on one machine made about 35,000 appends a second. A version without the inspection of callers had made 66,000 to 88,000 ([many nodes](many-nodes.md)). On virtual machines
whose hypervisor takes much of their time, each wake-up of a thread costs milliseconds.

`strace` showed the path of one append on its node. The event loop reads the request, an inspection thread reads `/proc/TID/syscall` and `/proc/TID/stack`, and the loop sends the request. After the
reply, a notification thread raises the kernel's size, and the loop answers. Two timers of 1 ms outlasted that notification, and woke the loop again. The profile was flat: the cost is in the switches and
their cold caches.

## Each change

The figures are for `gyrefs bench append` from 60 mounts with `append_relay_threshold = 4`, on a host with a load average of 60 to 130. The CPU time and the time slices of all nodes come from
`/proc/PID/task/*/schedstat`. Each row alternated with the previous one. The load changed between the rows, so only the slices compare across them.

| Change | Slices for each append | CPU µs, before | After |
|---|---|---|---|
| None | 9.9 to 10.2 | | |
| An inspection thread reads no stack for a write without `O_DIRECT` | 10.1 to 10.2 | 397, 378 | 363, 333 |
| No timers of 1 ms | 9.2 | 354, 315 | 299, 300 |
| A late raise after a contended append, with other changes of the network layer | 7.8 in one run | 360 | 395, at a lower rate |
| The same, measured later | 6.4 to 6.8 | | 296, 319, 330 |
| A plain call is identified on the event loop | 3.5 | 296, 319, 330 | 258, 244, 263 |

| Three alternating runs | Appends/s | CPU µs for each |
|---|---|---|
| `f65ffabd` | 8,662, 7,696, 7,458 | 350, 408, 377 |
| Without the last change | 7,883, 7,546, 6,808 | 296, 319, 330 |
| All changes | 10,713, 14,001, 12,044 | 258, 244, 263 |

So on a busy host, only the last change raised the rate. An inspection thread has the normal priority, and probably waited for a core.

## No inspection

The request decides the result for a read that is not short, and for a write whose offset cannot have been the kernel's cached size ([calls](../docs/internals/calls.md#inspection)). At first that spared only
29% of the writes of a checkpoint from 16 mounts: most ranks write below the announced size, and any offset since the node's own last write could have been the cached size. But a WRITE holds the inode lock,
so no append in progress has an offset below the size that the kernel has during it. With that bound, 93% were spared.

An append needs the inspection in any case, because `RWF_NOAPPEND` at the cached size sends the same request.

| Option for it | Result |
|---|---|
| Remember that the thread has made plain writes | Rejected: it would store bytes by a guess. |
| Read `/proc/TID/syscall` on the event loop (0.7 µs) | Rejected. The kernel waits until the thread has left its run queue, in steps of one clock tick, so a preempted caller would stall the loop. A caller that the daemon has preempted shows no registers at all. |
| Write under the token, if the file ends at the offset | Not built. It helps only a single writer, and needs a size that the node does not track. |
| Read `/proc/TID/stack` on the event loop (3.7 µs) | Chosen. `vfs_write` is on the stack only for the calls without flags. The read does not wait for the thread. It decided all but 7 of about 100,000 counted requests. |

That read takes `exec_update_lock`. Since Linux 5.7, `execve` takes it for writing only after all other threads of the process have ended, and the caller cannot end while the daemon has its request. This is from
memory of the kernel's source, and from `test_execve_beside_appending_threads_does_not_block_the_daemon` on Linux 7.3. An older kernel, a renamed function or a missing stack leads to the inspection thread.
The method also covers kernels with the offset defect or with small requests, where a request rarely decides its result. It has not run on them.

## The raise of the size

| Option | Result |
|---|---|
| Send it on the event loop if the file is open only for writing | Rejected. The notification locks a page, and `posix_fadvise` can start a READ of that page through a write-only descriptor. The loop would wait for itself. |
| A notification without a page | The kernel ignores one of zero bytes. |
| Omit it if the commit has a later append | The next position is then inexact in any case, but `RLIMIT_FSIZE` would be compared with an ever older size. |
| Send it 100 ms later in that case, once for all appends in between | Chosen |

## What remains

The rate of 700 mounts has not been measured on an idle machine, so the goal of 100,000 appends a second is unproven. At a load average of 250 to 450, one pair of runs gave 2,004 before and 3,876 after.

A node still spends about 250 µs on an append on this host, in three or four slices: the request, the reply, and its share of a relay. The metanode's own work for each append is a third of its profile. The largest part of that is reading
clocks for each request lease (9%), followed by `add_appends` (9%) and `RoleBalancer::record_request` (5%).
