# Bugs of locks and append positions that stay open

Found by independent history, permission and client tests, and while the other lock bugs were fixed; all model-labelled. Each has a test in `tests/system/test_known_issues_locks.py`.
The kernel's code was read in published sources and patches up to Linux 7.0. The tests show the same on 7.3.

## Locks on directories, and leases, without the BPF filter

Two nodes both get `LOCK_EX` on one directory, and a read lease is granted while another node writes. [The earlier argument](../local-kernel-locks.md) holds:

- `fuse_dir_operations` has neither `flock` nor `lock`. After `security_file_lock`, `sys_flock` calls `locks_lock_file_wait`, which knows only the local kernel.
- Leases became opt-in with Linux 7.0, but commit `056a96e65f3e` opts in the files of every FUSE mount. No INIT flag or open flag changes that.

The daemon gets no request, so it can neither serve nor refuse these calls. Refusing to mount without the filter would only take the file system away from those kernels. No fix is left, short of a kernel change.

## The position after an unlocked append

`fuse_direct_write_iter` takes the inode lock and calls `generic_write_checks`, which sets the offset to the cached size. No request comes before that. `fuse_direct_io` then adds the reply's
count, and fails a count above the requested one. So [the earlier argument](../append-position.md) holds, and racing appends have no fix without a kernel change.
Announcing every append to every write-only descriptor would correct the appends that do not race, at a message for each node and commit of the shared log. That was not built.
The position no longer stays too high after a remote truncation: see [stale sizes](write-only-stale-size.md).

## Two more results of a write-only file's cached size

`flock_to_posix_lock` gives EINVAL if a negative `l_start` from `SEEK_END` exceeds the cached size. `generic_write_checks` cuts the first append after a remote truncation if the
old size was near an `RLIMIT_FSIZE`. Both precede any request. A size watch for writers with a limit [was undone](limited-appender-killed-by-marker.md). Only the same announcements would fix both.

A build in which every write-only file watched its size passed `test_write_only_descriptor_locks_the_last_record_of_another_node`. It also killed the appenders of both cases of
`test_append_under_a_file_size_limit_survives_a_late_lease`, so it was dropped.

A second build watched without a marker. It opened each file with `OpenMode::kReadable` and no `read_node`, synchronized the size at the open, and did not test `reader_count` in `update_minimum_size` and `synchronize_readers`.
It passed that test, `test_first_lock_of_an_untraceable_child_omits_the_bytes_before_the_end`, `test_write_only_sizes.py` and `test_fuse_append_position.py`. The false ENOLCK of an untraceable child remained.

| Appends to one log, in two runs on a loaded machine | Without the watch | With it |
|---|---|---|
| 4 nodes with 300 records each, in seconds | 0.68, 2.04 | 2.78, 3.74 |
| 16 nodes with 200 records each, in seconds | 1.67, 0.59 | 2.04, 0.64 |
| The same, in CPU seconds of the daemons | 2.98, 1.78 | 4.38, 2.72 |

It was not merged. Each commit of a shared log would wait for the kernel of every appender's node, and only the marker releases it from a slow one. That was not measured with 700 nodes,
and the handling of late leases assumes that each watcher counts in `reader_count`.

That watch was built again, and passed both `SEEK_END` tests. Three nodes then appended to one log, the third became idle with its descriptor open, and the other two appended for 6 s during its fault.

| Fault of the idle node, in two runs on a loaded machine | Appends without the watch | Longest, in seconds | Appends with it | Longest, in seconds |
|---|---|---|---|---|
| Paused until its expulsion | 6,850 and 4,168 | 0.02 and 0.03 | 1,466 and 1,664 | 4.02 and 4.08 |
| Paused for 1 s at a time, so that it keeps its lease | 4,914 and 38 | 0.03 and 1.02 | 32 and 28 | 1.03 and 1.02 |

So with the watch, one slow node that only has the log open stalls the appends of all others, for as long as it is slow. Without it, that happened in one run of four; we assume that the node had a role for the file.
No append failed. The watch was dropped for good: an extension must wait for each watcher or its marker, and the marker kills an appender with an `RLIMIT_FSIZE`.

## `l_pid`

`convert_fuse_file_lock` looks the reply's id up among the local processes, and stores 0 if it finds none. So `F_GETLK` cannot give the -1 of an OFD lock, and gives 0 for a remote holder,
as a local disk does for one in another PID namespace. `kill(l_pid)` then signals the caller's own group. The remote id would name an unrelated local process, which is worse.
A build that replied with the id -1 still gave 0 on Linux 7.3. No fix is left.

## A process that relies on the lost lock of an unrelated one

A job whose parent has exited, and that has no descriptor of the lock, is [not refused](../../docs/internals/lost-locks.md#limits). Its session or process group would identify it, but
also the other commands of a login shell or a script, which must keep working. Following every fork through the process connector would identify orphans exactly. That was [built later](orphaned-job-writes.md).
