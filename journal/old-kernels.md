# Old kernels

## Problem

Forecast labs run RHEL 8 (Linux 4.18), RHEL 9 (5.14), Debian 12 (6.1) and Ubuntu 24.04 (6.8). The mount refused a kernel without
`FUSE_MAX_PAGES` or `FUSE_HANDLE_KILLPRIV_V2`, and aborted without `close_range`. All tests had run on Linux 7.3.

## Interfaces

The uses of the kernel were listed from the source, and by building against glibc 2.28. The set-id handling, request limits and
`fdinfo` were compared in 4.18.20, RHEL 8.3 and 8.5, 5.10, 5.14, 6.1 and 6.8. The write, attribute and notification paths were read in 4.18.20.

| Interface | Since | Replacement |
|---|---|---|
| `FUSE_HANDLE_KILLPRIV_V2` | 5.11 | `FUSE_HANDLE_KILLPRIV` (4.9), on all kernels |
| The kill flag of a WRITE | 5.2 | Used if the protocol has it. Otherwise `/proc`, for files with a set-id bit only. |
| `FUSE_MAX_PAGES` | 4.20 | Without it, the limit is 32 pages. |
| `close_range` | 5.9 | `unshare(CLONE_FILES)` and a listing of `/proc/thread-self/fd` |
| `pidfd_open` for the daemon's end | 5.3 | `getppid`, which changes when the last thread of the parent has ended |
| `ino:` in `fdinfo` | 5.14 | `statx` of `/proc/TID/fd/N` with `AT_STATX_DONT_SYNC`. The position was never corrected on 5.6 to 5.13. |
| `pidfd_getfd` | 5.6 | None; see below |
| io_uring | 5.1, often disabled | See disk-io.md |
| `posix_spawn` with `chdir`, `closefrom`, or `dup2` to the same number; `strerrorname_np` | glibc 2.29 to 2.34 | Older calls |

`FUSE_DEV_IOC_CLONE`, `NOTIFY_STORE` from a null pointer, `open_by_handle_at`, `PTRACE_SEIZE`, `process_vm_readv`, `vmsplice`
and the sizes of all replies are the same in 4.18. Nothing uses `openat2`, the new mount API or `MSG_ZEROCOPY`.

The first version of `KILLPRIV` removed a limit. The second sets `SB_NOSEC`, with which `fallocate` suppresses the next
`security.capability` request, and the daemon then refused a following truncation by a caller that it cannot trace. The price is a
read of `/proc` for each truncation of a set-id file. Dropping the WRITE flag as well would have left no version check, but every write
of root would then need the attribute token.

### The position after an append

| Option | Verdict |
|---|---|
| Inject `lseek` into the stopped thread | If the daemon dies meanwhile, the application continues with wrong registers. Not built. |
| Refuse an append that another node has preceded | Every shared log would fail on RHEL 8, although the data is right. |
| Leave the position, and count it | Chosen. It is the limit that applies under a debugger. |

## Testing without an old kernel

A preloaded library masks the INIT request to protocol 7.27, and its seccomp filter gives ENOSYS for every system call after `rseq`.
The release binary has no switch for this. The library passed at the first attempt, and real kernels then showed three faults
that it cannot show:

| Kernel | Fault | Cause and fix |
|---|---|---|
| 4.18 | Each `execve` from the mount failed with EIO after 55 s. | The caller holds `cred_guard_mutex`, which `/proc/TID/syscall` takes before 5.7. A READ with `__FMODE_EXEC` is no longer inspected. |
| 6.12 | An io_uring read across the end returned 5 old bytes and 95 of a later write. Other reads failed with EINTR. | The kernel continues a short read at the next offset, and only the same offset was recognized. |
| 5.10 | An io_uring `writev` of 300 small buffers was torn. | Workers are kernel threads before 5.12, without a memory map. Refusing only requests that could be full would refuse all of 256 bytes or more, so all are refused. |

## Runs

The guests ran under emulation on a machine with a load average of 50 on 32 cores, at about 30 s for each test.
docs/kernels.md lists what passed. On RHEL 8.5, 57 of the 67 selected tests passed. The others were:

| Tests | Count | Cause |
|---|---|---|
| Use io_uring or `RWF_NOAPPEND` | 5 | The kernel lacks them. |
| Expect the truncation after a failed asynchronous write | 2 | The kernel sends it only with `O_DIRECT`. |
| Expect `sendfile` to use the page cache | 2 | It reads directly on this kernel. One test misses a counter. The other sees old data from a call that overlapped the write; which of its three readers saw it was inferred, not traced. |
| Needs a named network namespace | 1 | `ip netns add` fails in the guest. |

On 6.12, one test expects EINVAL for a second write with the offset -1. That kernel advances the position, so the write succeeds.

On 4.18.20, the comparison of set-id bits with a local disk differs in 7 of 48 cases. In each, GyreFS clears bits as recent kernels
do, and the ext4 of that kernel keeps them: six are `fallocate`, and one is `fchown`.

On 5.10, four io_uring tests failed before those requests were refused there. The refusal itself was not run on that kernel.

For some minutes the load average was 70 to 100, and each guest had less than one core for its four processors. Two tests on 4.18.20
then failed because the cluster had no manager. Three coherence tests failed in two other guests, which were stopped before they
printed the cause. The tests of 4.18.20 and 6.1 passed when fewer guests ran. The two of RHEL 8.5 were not repeated, so the coherence tests
have no complete pass on that kernel.
