# An unmounted daemon stops, and its mount point stays immutable

Both decisions are in `fa2fb147`.

## A daemon without a mount

After `umount -l`, programs could keep using the mount, but the agents had no path into it. We had [searched all processes](bugs/agent-cannot-reach-detached-mount.md) for one.

| Option | Result |
|---|---|
| Search `/proc` for a mount or a working directory | Finds no mount that only descriptors hold, and no [volume of one file](bugs/agent-cannot-enter-file-volume.md). A failed search [cost 37 to 68 ms](bugs/agent-repeats-failed-search.md) for each append. |
| Skip the search for 1 s after failures | Missed a rename, so a program created a file in the wrong directory. |
| Let an agent hold a descriptor of the root | Not built: every `umount` would fail with EBUSY. |
| **Shut down** | Chosen. Jobs and container volumes that outlive the host's unmount get ENOTCONN. |

The daemon polls one descriptor of `/proc/self/mountinfo` with a timeout of 0 every 250 ms, and reads the table only after POLLPRI. Three alternatives were rejected from reading:

- A wait in the event loop. Each poll of that file consumes the event, and Asio's `async_wait` polls it when it modifies the epoll registration, so events would be lost.
- A read after each event. With 700 daemons on one machine, 700 mounts would cause 490,000 reads of a table of up to 700 lines.
- `statx` of the mount point, which is cheaper than a read. It holds a reference to the mount, so it could fail a concurrent `umount` with EBUSY.

A read that overlaps a change of the table can skip lines, so an absence counts only if the table was unchanged during that read.

An agent's ENODEV covers the 250 ms, and a mount that another one covers. The failed correction must not be acknowledged while the kernel still has the old size and pages. Our first plan was to block the
agent's command until the caches were empty. But the correction has its own timeout of 4 s, and the shutdown waits up to 5 s for requests, so it would have been acknowledged anyway. The wait is therefore in the listener,
after the correction. It does not apply to an ordinary SIGTERM, where a local append can wait for that acknowledgement, and the shutdown for that append.
We missed that the same cycle exists after ENODEV: a test with ten lazy unmounts during appends took 5 s for each. In that case the shutdown now empties the caches before it waits for the requests.

A new daemon must not serve beside the old one, whose lock holders it does not know. It waits for a POSIX lock on one byte of a file in `/run`. That needs no cleanup, and `F_GETLK` gives the
process id for the log. A `flock` on the mount point was rejected: any user could hold it, and a dead mount hides the directory.

## The bare mount point

While no daemon ran, a job [wrote its results to the local disk](bugs/open-bare-mount-point.md) without an error. The manual advised `chattr +i`, and the daemon now does that itself.
The answers for an unmount and for entries [have since changed](bugs/job-outlives-unmount.md).

| Question | Decision |
|---|---|
| Clear the flag at each clean exit? | No. `systemctl restart` sends SIGTERM, and jobs run meanwhile. Only an unmount by another process, and `cluster down`, show that the administrator wants the directory back. |
| Set it on a directory with entries? | No, with a warning. A daemon that was mounted on `/tmp` by mistake and then killed would leave it immutable, also after a reboot. |
| Set it before the node has joined? | Only with `--startup-timeout`, which mounts at once. Otherwise a mistyped command would leave an immutable directory that never had a mount. |
| Clear it before `umount` returns? | FUSE sends no synchronous request at an unmount. The daemon clears it first when the connection ends: `umount DIR && rmdir DIR` succeeded in 20 of 20 runs, at a load of 70 on 32 cores. |
