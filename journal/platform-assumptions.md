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
| `fs.fuse.max_pages_limit` takes up to 65,535. | `fs/fuse/sysctl.c` | Holds. Without the file, the mount refuses an `atomic_write_size` that needs over 256 pages. |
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
