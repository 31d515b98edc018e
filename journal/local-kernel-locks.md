# File leases and locks on directories

## Problem

Two nodes both got an exclusive `flock` on one directory. A node got a read lease on a file that another node had open for
writing. A FUSE server that asks for `POSIX_LOCKS` and `FLOCK_LOCKS` receives no request for either call, as
`tests/system/test_kernel_limits.py` shows on Linux 6.1, 6.12 and 7.3. The function names below are those of 6.12.

| Call | Path in the kernel |
|---|---|
| `flock` on a directory | `fuse_dir_operations` (`fs/fuse/dir.c`) has no `flock`, so `sys_flock` (`fs/locks.c`) calls `locks_lock_file_wait`. A FIFO has no `flock` either. |
| `fcntl` lock on a directory | It has no `lock`, so `vfs_lock_file` calls `posix_lock_file`. `F_WRLCK` needs a writable descriptor and gives EBADF, so only `F_GETLK` can be wrong. |
| `F_SETLEASE` | `fuse_file_operations` has no `setlease`, so `kernel_setlease` calls `generic_setlease`. |

We hoped that Linux 7, where a file system has to opt in to leases, would refuse them. 7.3 grants them on FUSE files, and
refuses them on FUSE directories. That is a measurement: we did not have its `fs/fuse/file.c` or `fs/locks.c`.

## Options inside FUSE

| Option | Verdict |
|---|---|
| An INIT flag, open flag or mount option | None changes the tables of operations. `sys_flock` gives EBADF without `FMODE_READ` and `FMODE_WRITE`, but `fuse_dir_open` clears neither. |
| Another inode type | `vfs_setlease` refuses all but regular files, and only regular files have `flock`. Each is the opposite of what `stat` and path resolution need. |
| A false owner | `vfs_setlease` gives EACCES to other users, but not with `CAP_LEASE`, and `stat` and the permission checks use the same field. |
| `fs.leases-enable=0` | A clean EINVAL from `generic_add_lease`, for every file system of the machine. [Used for a time](#leases-without-the-hooks) where the hooks are refused. |
| A proxy `flock` on a directory while another node has it open | The daemon cannot know whether that node locks it or lists it. A program that keeps a directory open would cause EWOULDBLOCK or an endless wait. |
| Poll `/proc/locks`, and mirror each lock on the other nodes | The call has returned before the poll, so two nodes still succeed. |
| Let only one node have a directory open | Exact, but `find` on one node would wait for an idle descriptor on another, or fail. |

### Proxy descriptors for leases

`check_conflicting_open` refuses a lease if the inode has a conflicting open, so the kernel agent could hold a descriptor for the
opens of other nodes. A second descriptor on a real mount, on 7.3, gave:

| Proxy | Read lease | Write lease | `execve` |
|---|---|---|---|
| `O_PATH`, or access mode 3 | Granted | Granted | Works |
| `O_RDONLY` | Granted | EAGAIN | Works |
| `O_WRONLY` | EAGAIN | EAGAIN | ETXTBSY |

`inode_is_open_for_write` and `deny_write_access` read the same counter, `i_writecount`. No state refuses a read lease and lets
a program start.

- A permanent proxy on every open file needs no message, and would be a clean failure. But a process that reads a program
  would prevent its execution. Each first open would also pay for a second one, which costs 88-219 us with its close
  (three medians of 500, load average 127 on 32 cores).
- A proxy that follows the remote opens cannot be opened for writing while the program runs locally (ETXTBSY). In the
  experiment the lease was then granted as soon as the program had ended, with the remote writer still open. RELEASE is
  asynchronous, so a retry leaves a window. To close it, the remote open would have to fail with ETXTBSY, as on a local disk.
- Each node id needs its own proxy. After a remote `chmod`, a read lease on an older descriptor was granted although a *local*
  process had the file open for writing.
- Every opener, `O_WRONLY` too, would have to register at the metanode. The first reader and the first writer would wait for
  all other nodes that have the file open: for a dead one until its expulsion, and for a lease holder up to 45 s
  (`__break_lease`). The end of the last writer would have to reach all of them before an `execve`.

The source does not prove this design impossible. It was not built: it adds a round trip and a dependency on other nodes to
the opens of every shared file, which is the main job, and it does nothing for directories.

## The security hooks

The first conclusion was that directories have no remedy. But `sys_flock`, `do_lock_file_wait` and `vfs_setlease` all call
`security_file_lock` first, and `sys_fcntl` calls `security_file_fcntl`. A BPF program on these hooks can return an error, and
can read the subtype of the superblock. That is a clean failure without a message, a descriptor, or any work in `open`. It was
chosen. NFS 3 refuses leases with the same EINVAL.

| Detail | Options |
|---|---|
| Which mounts | A program for each mount would stop at 38 mounts (`BPF_MAX_TRAMP_LINKS`). A shared map of device numbers would keep the entry of a killed daemon, and the number is reused. The subtype needs no state. |
| Sharing | A pin in bpffs would outlive the product. A daemon finds the link by the program's name, and holds a descriptor. |
| Simultaneous starts | A lock file could be held by a paused daemon. Each daemon attaches, and then keeps the oldest link. 42 mounts that started together ended with the same 2 links. |
| Building | A compiled object needs a second compiler target and an embedding step. The programs have about 20 instructions, so the daemon assembles them. |
| Exact locks | `file_lock` may sleep, but we found no helper with which a program waits for a process. Not tried. |

The price is that a program which locks a directory now gets ENOLCK, even if it runs on one node only. A daemon cannot tell
that it does.

## Measurements

The development machine's 7.3 kernel has the module enabled, but refuses even an empty program of this type with EPERM, for
root and before the verifier runs. We do not know why, and left it so. There the limit for directories remains, and the tests demonstrate it.
The filter was tested on Debian's unmodified 6.1.0-61 and 6.12.124 in QEMU with software emulation, which is why
`scripts/test-in-guest` exists.

CPU microseconds for a call from Python on an ext4 file, in the emulated 6.12 guest on a busy host. Each figure is the minimum of 7
series, in three alternating runs. Emulation inflates all of them, and no figure from real hardware exists.

| Call | Without the filter | With it |
|---|---|---|
| `fcntl(F_GETFD)` | 2.8, 2.7, 2.8 | 4.2, 4.2, 5.0 |
| `flock` | 3.9, 3.7, 4.0 | 7.2, 5.8, 6.1 |
| `open` and `close`, which pass no such hook | 22.5, 13.5, 16.1 | 15.7, 15.2, 18.2 |

Every `fcntl` and `flock` of the machine pays this while a daemon runs. Reading the kernel's types takes 18 ms of CPU on real
hardware. A mount skips that if it finds the links.

`F_SETDELEG` is refused by its command number. No kernel that we ran grants it, even on ext4, so that branch is unverified.

## Leases without the hooks

RHEL 8 and the development machine still granted leases. `vfs_setlease` and `generic_add_lease` refuse one in only these ways, apart from the hook.

| Condition | Verdict |
|---|---|
| Another owner, or no regular file | See above. |
| A conflicting open, as a permanent proxy | Only `i_writecount` above 0 refuses a read lease, and the same gives ETXTBSY to `execve`. The proxy's close would also send `IN_CLOSE_WRITE` for a file that was only read. |
| A conflicting open, as a proxy that follows the other nodes | Breaks a lease correctly, but only through an `open` on the holder's mount, which a paused daemon does not answer. After the expulsion, the lease would outlive a remote write. It also has the costs listed above. |
| Another lease with `FL_UNLOCK_PENDING`, held by the agent | Refuses both kinds, and lets `execve` work. But `__break_lease` makes each local writer wait for it for up to 45 s, or gives EWOULDBLOCK, before any request, and does not signal the holder again. |
| `leases_enable` is 0 | Complete, independent of the daemon, and free for `open`. Chosen. |

The price is that other file systems of the machine lose their leases too, with the error that NFS 3 gives. The mount already raises
`fs.fuse.max_pages_limit` and never lowers it. This setting takes a feature away, so the last mount restores it. A lock on the sysctl file itself could not
remember the old value after a kill, and any user could hold it, so the state is a file in `/run`. Containers with their own `/run` do not see each
other: one can restore the setting while another still has a mount.

At first a killed daemon left the setting at 0 until another mount ended. Its supervisor now makes the same check as it exits. The test gives two
nodes a private `/run` and a regular file in place of the sysctl, because the mounts of parallel tests keep the real setting at 0.

The setting was removed again; `8f8e13f` has the code. It took leases from Samba and the NFS server on every other file system of the machine, to
refuse a call that the main job never makes. Without the hooks, a lease is now local to its node, like a lock on a directory.

## The cached owner

`fuse_do_setattr` calls `setattr_prepare`, which compares the caller with the cached owner. After a remote `chown`, the new
owner's `fchmod` on an older descriptor therefore failed with EPERM until an `fstat`, and the server
received no request. A security hook can refuse a call but cannot permit one.

| Option | Verdict |
|---|---|
| No `default_permissions`, so that the kernel sets `ATTR_FORCE` | [Authorization](authorization.md) says what that loses. |
| Tell the readers, whom the metanode knows from size announcements | Misses `O_WRONLY` descriptors and directories. |
| Tell the holders of the open token | Kept. A `chown` costs a listing, and waits for a dead node that has had the file open. It misses FIFOs and `O_PATH`, for which the kernel sends no OPEN. |

A node that acquires the token after the listing reads the permissions in its `open`. A `chown` that changes nothing notifies too, since it could
otherwise return before the notices of an equal one. Without its allowance, the differential test found the refusal in 2 of 252 rounds before the change,
and in none of 4,141 after it. The median `chown` went from 570, 394 and 713 us to 664, 767 and 701 us, on a busy machine.

A longer run found one more refusal. A local SETATTR in progress suspends corrections, because its reply replaces the attributes, but this one failed. Such a
request now corrects the kernel before it replies, while it still holds the inode lock. A failed truncation cannot, since the kernel drops all attributes meanwhile.
