# Shared mappings and O_TMPFILE

`numpy.memmap`, scipy's NetCDF reader and `mpirun` with its `TMPDIR` on the mount failed with ENODEV, and a request for SQLite's WAL mode made
the database unreadable. All files had `FOPEN_DIRECT_IO`, with which the kernel refuses `MAP_SHARED`.

## Result

`O_TMPFILE` works. Read-only mappings need `allow_read_only_mappings`. Writable mappings were built and **withdrawn, because they lose data**. They are in
`patches/writable-shared-mappings.patch`, which applies to the commit "Withdraw writable shared mappings", and has a page on their rules.

**The loss.** Four ranks each `read` their own 4 MiB into one shared mapping, and called `msync`. Every call succeeded, and 3 to 1,540 of 4,096 pages were zeros afterwards, in 19 or 20 of 20 rounds, also on one mount. A direct read pins
the pages of its buffer without locking them. A revoke, or the `open` or `mmap` of another rank, drops them, and the data then goes to pages that belong to no file. We had seen that by reading, and
listed it as a rare limit without trying it. An independent test (model-labelled) showed that `readinto` of a Python `mmap` is enough. fsx, SQLite's WAL mode, and counters under kills, pauses and partitions had all passed.

What is left to do for the patch: find each direct READ whose buffer is in a shared mapping of the mount, and store its data as a write to that file, or fail it. A direct read from another file system, and RDMA, pin pages
in the same way without any request. The patch also needs a test of this case, and must stop caching reads on older kernels by default.

**Why read-only mappings are off by default.** `DIRECT_IO_ALLOW_MMAP` cannot refuse only the writable ones, so on every kernel they need cached reads. A reader that had opened an idle file then saw 469 of 2,306 reads of 1 MiB torn by
later writes (0 of 3,136 with direct reads), which breaks the promise that a read is atomic. Such readers also cut a log's appends from 1,225 and 961 to 38 and 21 in 8 s, on a loaded machine.

The next two sections describe the withdrawn version.

## Options for writable mappings

| Option | Result |
|---|---|
| Keep a copy of each page, and write back only the changed bytes under a read token | Not built. Another node sees a store only after `msync`, which breaks SQLite's WAL index. |
| Take the write token only if `/proc/PID/maps` shows a writable mapping | Not built. A page that `sendfile` has read can be mapped by any process without a request. |
| Take the write token in every page READ of a node id that is open with `O_RDWR` | Built. A file without page READs, such as the checkpoint, pays nothing. |

On a toy file system, the last option lost none of 10,361 increments on Linux 7.3, and 102 of 1,665 on 6.12, which copies a dirty page and does not
wait for its WRITE. We ran the real test only on 7.3, so `Device::has_writable_mappings` requires its protocol, 7.46. Lower it for a kernel that passes
`test_shared_mappings.py` and `test_dirty_mappings.py`; 6.16 to 7.2 are the candidates. A probe at mount time would need a dirty mapping of the daemon's own
file system, with which a killed daemon could not exit.

## What went wrong

**Three nodes made 16 increments in 55 s, and then got SIGBUS.** There were two causes, which we fixed together. The revoke invalidated twice, before its flush and after it. The
READ that the first had restarted was waiting for the token, and the second gave it its whole grace period, which doubles up to 1 s. And the invalidation
usually got the new page before the faulting thread did. With one invalidation and a lifetime of 1 ms, the same nodes made 15,000 increments in 4.3 s at a load of 120,
and passed a page around 300 times in 1.3 s.

**Two nodes that only called `sendfile` both got EIO after 55 s,** in 3 of the 300 rounds of the differential test. The read of a restarted READ keeps running. With read pins, it and its repetition were
pinned by the same grant. With write pins it got the grant alone, the next revoke followed, and the repetition became the next abandoned read. A read's pin is now shared within its node, whatever the mode of its token.

**A store beyond the end of the file became data** after a local `pwrite` further on. The kernel does not zero the rest of the last page.

**Truncation.** The kernel holds back all writeback until the SETATTR is answered. The first design skipped the invalidation of a local truncation, and failed it with EINTR when it
blocked a revoke. Reading showed two more cases: the raise of the size for an extending `ftruncate` drops the dirty last page, and would wait for itself; and a remote extension before the reply would let
the kernel write truncated pages back. Writing the pages back at the capability check, which precedes the lock, removes all three.
At first we then delayed every writable READ until the reply. In the differential test, a second truncation waited for the inode lock of a first, which waited for the page of a delayed READ, and a private mapping
got EFAULT after 2 s. So only processes with a shared mapping are delayed, and by at most 50 ms while the truncation has no lock.

**A reply after the commit** would cost one commit for each page, because an invalidation waits for each WRITE. It would also block the invalidation at the end of a lease while the disks are
unreachable, so each late renewal would lose stores. The daemon therefore answers first. It queues the data only if the kernel has accepted the answer: otherwise the supervisor has failed the request,
and the token may be gone.

A writeback waits for space in the write log. A full log whose oldest record is an append that waits for the same revoke forms a cycle, which ends with a failed writeback at `operation_timeout`. We have not seen it.

## Read-only mappings with cached reads

Without `DIRECT_IO_ALLOW_MMAP`, these need an open without `FOPEN_DIRECT_IO`, so `read` uses the page cache too. We first did that for every `O_RDONLY` open. The forecast cycle on three mounts with the interfaces of Linux 4.18, alternating, at a load of 85:

| | Direct reads | Every `O_RDONLY` open cached |
|---|---|---|
| Append, median ms | 6.0, 3.3, 7.1 | 53, 98, 120 |
| Checkpoint, MB/s | 141, 188, 96 | 100, 67, 64 |
| Terrain read, MB/s | 459, 292, 236 | 228, 250, 419 |

The monitor cached the last page of the log, and each append waited for the splice barrier. So a file that is empty or has a writer keeps direct reads, and cannot be mapped.
An age limit alone would refuse a file that was just written and closed. The cached path has run only on 7.3 with the old protocol, not on an old kernel.

## O_TMPFILE

The design was an inode that its node creates alone, with its open token pinned before the commit. We send an ordinary creation without a name to the directory's metanode instead, which gives the
permission check, the exactly-once rule and the cleanup set with 10 lines. If the cleaner deletes the file before its open, CREATE's existing loop creates another. The cleaner had asserted that
a link count of 0 is final, and now checks it again under its lock.
