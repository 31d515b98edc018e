# A holder without a visible descriptor stopped the mount without end

A known issue of release 0.5.0. It is only partly fixed.

A descriptor in a socket message or an io_uring instance keeps a `flock` lock, and `/proc` does not show it. The timeout of a lost lock then found nobody to terminate.
On a running mount, the missing RELEASE proves that the lock is held, so the timeout now terminates its requester and that process's descendants.
`test_locker_without_a_visible_descriptor_is_terminated` fails with release 0.5.0.

## A requester that has exited, and a restart

After a restart such a lock counted as released, so its job went on without it. After an expulsion, it stopped the mount without end if the requester had exited.

- The search now also reads the threads whose descriptor table differs by `kcmp`. That is exact, and costs one system call for each thread.
- `fdinfo` counts the unread descriptors of a socket (`scm_fds`), although it does not name their files. So the requester or the [opener](lost-lock-timeout-kills-readers.md#a-requester-that-has-exited) is the holder while it has such a socket, and the mount's superblock exists.
  The superblock alone is no evidence: any working directory keeps it.

All four cases of `test_hidden_holder_is_terminated` fail with the binary of `3aeb5b30`.

## What remains

An independent test, model-labelled, showed the false match: a process that has closed its lock on the dead mount, and keeps an unrelated descriptor unread until the timeout, is terminated. We kept the rule, because without it a holder writes without its lock.

A file that only an io_uring instance or a third process's socket holds is still missed. A job that locks through one mount and writes through another is not stopped: no request links the two, and the other mount can be on another machine.
Holders that keep forking escape the signals. None of these options was built:

| Option | Objection |
|---|---|
| Terminate the requester's cgroup | It can be a login session or the whole machine, so it [terminates unrelated processes](lost-lock-timeout-kills-readers.md). |
| Signal the holder's process group, which the kernel does atomically with a fork | A script's group has its other commands, and `setsid` leaves it. |
| After the timeout, fail only the calls of the requester's user | A job with several user ids could write without its lock. |
