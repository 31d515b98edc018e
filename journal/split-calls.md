# Calls that the kernel splits

## Problem

`fuse_direct_io` cuts a call into requests of `max_pages` pages, and nothing in a request says that more follow. Concurrent
appends of 17 MiB interleaved. Before Linux 6.13 the limit is 256 pages, and each buffer of a `writev` takes at least one, so
the mount was refused there, and its documented remedy tore even 3,000 bytes.

## Options

| Option | Verdict |
|---|---|
| Larger requests | At most 256 MiB, and only from 6.13 on |
| Acknowledge the requests, and commit at the last | If the commit fails or the caller is killed, the call has returned a count of bytes that were never written. |
| Hold the write token between the requests | A caller's page fault would then stall other nodes, and a crash would leave half a call. |
| A short write of one request | Atomic, but the C library writes the rest as another call, so a record is torn all the same. io_uring writes the rest at the same offset. |
| Copy the call from the caller at its first request, and commit once | Chosen |

The log fragments large records, and messages carry only extent lists, so the file system needed no change. A write of
2,147,479,552 bytes, the kernel's limit, took 5.0 s and was read back in 3.1 to 3.7 s, with a peak of 2.3 GB in the daemon
(disks in memory, load average 67). One that exceeded the free space failed with ENOSPC and left the file empty. A call
must fit into `operation_timeout`, so 2 GiB needs 40 MB/s.

## Is a request full?

A request that is shorter than its call is not always followed by another: `generic_write_checks` cuts at `RLIMIT_FSIZE`, and
a bad address ends the call. The daemon counts the pages of the buffers as the kernel does, and joins only after a full
request. Predicting the exact size would break silently if a kernel counted differently.

## Is it the same call?

The kernel does not report that a call has ended early. Counting the remaining bytes of a thread would swallow its next
write. Matching thread, file and offset is not enough for reads: a loop of `read` into a buffer with a guard page after the
first request makes calls with equal registers, each at the offset where the previous one would have gone on, and would get
old data. The thread's `syscr` counter tells them apart. For writes, equal bytes suffice. Unequal bytes can also mean that
another thread has changed the buffer, and treating that as a new call would append the record twice, so the counter decides.

## Memory

A request is read before its user is known, so waiting would not bound anything, and not reading the device would stop
everyone. Over the bound, the daemon drops the data and copies it from the caller later. With 150 writers of 30 MiB and
paused block servers, the daemon peaked at 2.8 GB of the 4.7 GB offered, and every write succeeded.

## Cost

| `fuse_request_size` | Forecast checkpoint, 8 mounts, MB/s, alternately, load average 55 to 68 |
|---|---|
| 32 MiB | 1,021, 908, 915, 1,263 |
| 1 MiB | 837, 665, 795, 1,493 |

The bytes beyond the first request are copied twice and compared once, and the first request's three times. The default of
32 MiB keeps a write of 16 MiB from 1,024 unaligned buffers in one request, so it needs no permission to trace.

## The checkpoint at 1 MiB

On an idle machine, the first version kept 90% of the checkpoint's throughput on disk, and only 80% with disks in memory. In a profile,
`process_vm_readv` had 8.5% of the CPU time and the comparison 1%. The rest was latency: the further requests of a call are serial, follow the
commit, and each passed between threads six times.

| Version, disks in memory, MB/s | 32 MiB | 1 MiB | Ratio |
|---|---|---|---|
| First version, in an earlier series | 2,790 (2,376) | 2,221 (2,039) | 0.80 |
| The event loop reads and compares the further requests | 3,280 (2,884) | 2,773 (2,352) | 0.85 |
| In addition, four threads copy the call | 3,280 (2,884) | 2,795 (2,491) | 0.85 |

Figures are medians of six runs, with the worst in parentheses. The later series also has a faster block server (disk-io.md). The parallel copy was
expected to save 2 ms of an 8 MiB call. Its median gain is within the noise; it gained 6 and 8% in the two runs in which the host was busy.
The event loop now spends a copy and a comparison on each MiB, which will limit one mount once several commits are in flight.

Comparing only a sample of each request was rejected: a call that ended early, and was repeated with other data, would be lost.
