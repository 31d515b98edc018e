# The agent cannot reach a mount that has left the daemon's namespace

An independent test of the kernel adapter, model-labelled, ran `umount -l` under a job, or a plain `umount` while a container had the mount. After a remote
rename, the job's write to `../result` replaced the wrong file. After a remote truncation, it got a wrong position, EIO from `sendfile`, and SIGBUS.

Cause: `enter_mount` knew only the paths of the daemon's mount namespace, so each correction failed.

Fix: if those fail, the agent enters the mount through `/proc/PID/root` of another mount namespace, or through the working directory of a process, and opens the root
from there by its handle. It keeps only the path, so an idle agent does not keep the mount busy.

Cost: only such a mount causes the search of all processes. A search that finds nothing is [repeated once a second](agent-repeats-failed-search.md).

Still open: a mount that only descriptors or mappings hold, or whose users the daemon may not inspect in `/proc`. These options were rejected by reading, and none was run:

| Option | Reason |
|---|---|
| A permanent descriptor of the root | `umount` would fail with EBUSY, and a detached mount would never end. |
| `/proc/PID/fd/N` of a regular file | `open_by_handle_at` refuses an `O_PATH` descriptor. Any other `open` causes an OPEN request, which can wait for the correction itself. |
| `/proc/PID/fd/N` of a directory | Each failing search would read every descriptor of the machine. |

Tests: the four cases of `test_detached_mounts.py` fail without the fix. `test_sendfile_follows_a_remote_truncation_after_a_lazy_unmount` is an expected failure.

Closed by `fa2fb147`: see [the end of a mount](../end-of-a-mount.md).
