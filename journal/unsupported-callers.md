# Refusing daemons and callers that cannot be corrected

## Problem

The adapter corrects the kernel by inspecting calling threads in `/proc`, and through agents that open node ids. A daemon without
`CAP_SYS_PTRACE` or `CAP_DAC_READ_SEARCH`, or a caller outside its PID namespace, defeats one of the two. We had served these set-ups with substitutes:
a tag in the access time of a reply, borrowed descriptors, lookups by path, and grace periods. Each substitute left a smaller bug. A model-labelled
review of the 120 known issues found that 18 rows of lost data or wrong results, and 11 of stalls, needed such a set-up.

## Options

| Option | Result |
|---|---|
| Keep fixing each case | The list of known issues did not shrink. For example, [a reply to a thread without an id](bugs/foreign-reply-undoes-announcement.md) got a tag, a timeout and a repair, and could still give zeros. |
| Warn at mount time | The wrong results stay. |
| Require the initial PID namespace | Also excludes a whole cluster in one container, and closes only parts of two further rows. |
| **Refuse the mount without the privileges, and each request with the thread id 0** | Chosen in `822319f6`, which deleted 648 lines and added 150. `fa2fb147` deleted the rest. |

On Linux 7.3, only FORGET and INTERRUPT had the id 0 in a supported set-up. Read-ahead, `execve`, io_uring workers, libaio, core dumps, loop devices and overlayfs all had one.
Linux 6.12 sends RELEASE without credentials, so RELEASE is exempt although no test on 7.3 can show the need. A refused LOOKUP gets ENOMEM, because the kernel detaches
nested mounts after any other error except EINTR.

## Capabilities do not prove access

- A Landlock domain or `ptrace_scope = 3` denies the inspection to root. So the daemon reads its parent's `/proc/PID/syscall` once. That cannot detect a policy that denies only some callers,
  whose calls are then refused one by one.
- The first version had no probe for `open_by_handle_at`. The container of the systemd tests has to allow that call explicitly, which showed that a daemon with all
  capabilities can still lack its agents. The probe passes a null handle: the kernel gives EFAULT, and a seccomp filter EPERM or ENOSYS.
- `CAP_SYS_RESOURCE` is not required, because root lacks it on some machines. `prlimit` needs it for another user's process, and its failure counted as a file size limit, which prevented the
  size marker for every job that did not run as root. The daemon now reads `/proc/TID/limits`.

## Tests

Many tests had used a refused set-up only as a tool. They now get the same condition in another way:

| Condition | Earlier | Now |
|---|---|---|
| The search of each process's mount table | A daemon in a PID namespace | The preloaded library that hides `listmount` |
| A second node id after a remote `chmod` | No `CAP_DAC_READ_SEARCH` | Stopped agents |
| A thread that seems to be preempted in `splice` | No `CAP_SYS_PTRACE` | A preloaded library that denies `/proc/TID/stack` |
| Many waits for inode locks | `utime` by a thread without an id | Hole punches, and remote truncations |

Hole punches did not work for the test with stopped agents. That wait is cancelled after 50 ms, so the requested agents never accumulated. A bind mount over
`/proc/TID/stack` was rejected without a trial: the daemons of concurrent tests would have waited for that thread too.
