# Platform assumptions

The simulator replaces the kernel, so it cannot show a wrong belief about Linux. This review compared the code in
`src/runtime/linux` and `src/fuse` with the sources below. Tests ran on Linux 7.3 only, so every statement about an
older kernel comes from reading.

Manual pages are those of manpages-dev 6.03 and liburing 2.3. Kernel files were read as stored snapshots or
excerpts of various versions, not as one release.

## Disks

| Assumption | Source | Verdict |
|---|---|---|
| A successful `fdatasync` covers every write that completed before it. | fsync(2); `file_check_and_advance_wb_err` in `mm/filemap.c`; `lib/errseq.c` | **Wrong for buffered I/O, and fixed**: see below |
| A failed sync must not be retried. | The same | Holds. `MonitoredDisk` retains the failure, and the block server exits. |
| `fdatasync` flushes the device's cache. | fsync(2); `blkdev_fsync` in `block/fops.c` | Holds |
| A new file needs a sync of its directory. | fsync(2) | Done for disk files and the key, but not for directories that `gyrefs format` creates above them |
| `RWF_DSYNC` makes only its own range durable. | readv(2); `dio_bio_write_op` in `block/fops.c` sets `REQ_FUA` | Holds. Data writes have their own sync. |
| 4 KiB alignment satisfies `O_DIRECT`. | open(2); `blkdev_dio_invalid` in `block/fops.c` | Holds for logical blocks up to 4 KiB, and is now tested on loop devices with 512 and 4,096 bytes. Larger logical blocks give `EINVAL`. |
| Transfers can be short. | readv(2); io_uring_enter(2) | Handled: `transfer` continues, and reports a count of 0 as `EIO`. |
| `O_EXCL` refuses a mounted device. | open(2) | Holds |
| A range that `SEEK_HOLE` reports reads as zeros, so it may be zeroed ahead. | lseek(2) | Holds. A file system without support reports no hole, and an error ends the search. |
| `io_uring_submit` can fail with `EAGAIN`. | io_uring_enter(2) | Handled: the next turn of the loop submits the rest. |
| The worker limit may be unavailable. | io_uring_register(2): Linux 5.15 | Handled: the result is ignored. |
| io_uring is available. | `io_uring_disabled` in `Documentation/admin-guide/sysctl/kernel.rst` | It can fail with `EPERM`. There is no fallback, and the message **now names the sysctl**. Tested with a seccomp filter that gives the same error. |

### One error for several syncs

The kernel keeps one error cursor for each open file, and the first sync that sees a writeback error advances it.
A block server syncs its data area while its metadata log writes with `RWF_DSYNC` on the same descriptor. With
`use_direct_io = false`, the log write could consume the error of a data page, and the data sync could complete first
and acknowledge lost data. `LinuxDiskFailureTest` shows the mechanism with two syncs of a failing loop device.

| Option | Assessment |
|---|---|
| One descriptor for each kind of sync | Anchor writes and data syncs can overlap too, so the disk would have to know its callers. |
| One sync at a time, with a retained error | Chosen, for buffered disks only. A log commit can wait for a data sync; that cost was not measured. |

With `O_DIRECT`, the default, each write reports its own error, and nothing changes.

## FUSE

| Assumption | Source | Verdict |
|---|---|---|
| A read of `/dev/fuse` needs room for two headers and `max_write`. | `fuse_dev_do_read` in `fs/fuse/dev.c` | Holds exactly. Early Linux 5.2 release candidates demanded 4 KiB more. |
| A reply is one `writev` whose length equals its header's, with an error above -512. | `fuse_dev_do_write` in `fs/fuse/dev.c` | Holds. A reply to an aborted request gives `ENOENT`, which is ignored. |
| `writev` takes at most 1,024 buffers. | readv(2) | Handled: a longer reply is concatenated. |
| `fs.fuse.max_pages_limit` takes up to 65,535. | `fs/fuse/sysctl.c` | Holds. Without the file, requests have 256 pages; see split-calls.md. |
| `FUSE_NOTIFY_STORE` raises the size before it copies, and a failed copy leaves the page invalid. | `fuse_notify_store` in `fs/fuse/notify.c` | Holds, but it is no documented interface. Run `test_fuse_size.py` on each new kernel. |
| The required INIT flags exist. | `linux/fuse.h`: `FUSE_HANDLE_KILLPRIV_V2` is in protocol 7.33 | An older kernel is refused with the missing flags. `FOPEN_PARALLEL_DIRECT_WRITES` (7.38) affects only speed. |

## TCP

| Assumption | Source | Verdict |
|---|---|---|
| A send to a closed peer raises no signal. | send(2) | Holds: `MSG_NOSIGNAL` |
| `sendmsg` and `readv` can be short. | readv(2) | Handled by the frame codec. Any error but `EAGAIN` and `EINTR` closes the connection. |
| TCP does not detect a dead peer in time. | tcp(7): 127 s for a connect, 13 to 30 minutes for unacknowledged data | Handled: RPC keepalives close the channel after 4 s, also during the connect. |
| The first `send` reports the result of a non-blocking `connect`. | connect(2) describes only `SO_ERROR` | Linux behaviour, covered by `ReportsPortInUseAndRefusedConnection` |
| The backlog holds the connections of all nodes. | listen(2): capped by `net.core.somaxconn`, 4,096 since Linux 5.4 | Holds with the default |

## Zero-copy sends

This covers `socket_send.cc` and the deleter in `buffer.cc`. The snapshot of `fs/splice.c` is older than `splice_to_socket`,
which was read in excerpts of patches.

| Assumption | Source | Verdict |
|---|---|---|
| `vmsplice` and `splice` pass references to pages, and report nothing when the socket has finished with them. | The notes of splice(2); `iter_to_pipe` in `fs/splice.c` | Holds, so the pages must never change. A cache entry is immutable, and a write only removes it. A kernel that copied instead would be correct too. |
| After `MADV_DONTNEED`, the next allocation of the addresses gets other pages, and the socket keeps the old ones. | madvise(2): private anonymous memory is zero-filled on demand; `madvise_dontneed_single_vma` in `mm/madvise.c` only unmaps | Holds for jemalloc's memory, and is tested by `ZeroCopyPayloadsSurviveReuseOfTheirMemory`. An allocator with shared mappings would break it. |
| `MADV_DONTNEED` affects no other allocation. | madvise(2): the length is rounded up to whole pages | Holds: `enable_zero_copy` requires an entire allocation of aligned, whole pages. |
| `MADV_DONTNEED` cannot fail, so a failure aborts the process. | madvise(2); `madvise_dontneed_free_valid_vma` | Holds while no memory is locked or in hugetlb pages. Nothing calls `mlock`; adding `mlockall` would abort block servers. |
| `vmsplice` does not block. | `wait_for_space` in `fs/splice.c` | Holds, but not because of `O_NONBLOCK`: that snapshot tests only `SPLICE_F_NONBLOCK`, which is not passed. The pipe is empty at each call, because it is discarded after a partial send. |
| `splice` does not block on a full socket. | splice(2); `splice_to_socket` sets `MSG_DONTWAIT` for a socket with `O_NONBLOCK` | Holds: all sockets have `SOCK_NONBLOCK`. The first version of that function blocked, and a patch corrected it. |
| `splice` to a closed peer raises `SIGPIPE`, having no `MSG_NOSIGNAL`. | `sk_stream_error` in `net/core/stream.c` | Handled: `ProcessContext` ignores the signal, and the workers block it. |
| `F_SETPIPE_SZ` can be refused. | fcntl(2) | Handled: `vmsplice` returns a short count. |
| The calls are available. | Tested by injecting `EPERM` into every `vmsplice` of six block servers with `strace` | There is no fallback to `sendmsg`, and a failed `pipe2` takes the same path. The 48 failures each closed a connection. All 12 reads of a 4 MiB file were right, after 36 repeated attempts that bypassed the cache. |
