# An exchanged mount point shows a temporary name

Found during the work on [mounts below renamed directories](rename-detaches-mounts.md), by a model. Another node exchanged two mount points of this node, and `getcwd` in one of them gave `.gyrefs-move-N`.

`vfs_rename` (`fs/namei.c`, Linux 6.12) refused the agent's `RENAME_EXCHANGE` with EBUSY, so the daemon moved the entries one at a time. That check, `is_local_mountpoint`, covers only the caller's mount namespace.

## Fix

After EBUSY, the agent enters a mount namespace that has only an empty tmpfs, repeats the call through the same descriptors, and exits. The daemon forks another agent for its next command.

| Option | Verdict |
|---|---|
| Detach only GyreFS from a copy of the namespace, as in an earlier trial | It would miss bind mounts of subdirectories, and keep every other file system mounted while the call waits for a lock. Not built again. |
| Detach `/` from the copy | That could propagate if the parent of `/` is shared, which the agent cannot see. Not built. |
| **`pivot_root` into a tmpfs** | The kernel refuses it if a change could propagate. After any failure, the old sequence of moves runs. |
| A thread for the call, instead of the exit | The daemon recognizes the agent by its thread id. Not built. |

## Cost

One node exchanged random pairs of three mount points and a plain directory for 12 s, at a load of about 200 on 32 cores.

| Concurrent lookups | Exchanges before | After | Wrong names after |
|---|---|---|---|
| No | 450 | 83 | None |
| Yes | 250 | 89 | "(deleted)", as before |
| Yes, without `CAP_DAC_READ_SEARCH` | 208 | 95 | That and the temporary name, as before |

The lookups that get ENOMEM during an exchange get it for that much longer. An exchange without a mount point pays nothing. With a shared `/`, the test left the mount table unchanged.

## Left

The temporary name remains if the agent cannot use `pivot_root`, if the entries form no pair, and for the last row above, whose cause was not traced.
No system call rotates three entries, and each sequence of exchanges shows one directory under the name of another, which is worse.

`test_exchanged_mount_point_has_no_temporary_name` fails without the fix. The expected failure is `test_rotation_during_an_expulsion_shows_no_temporary_name`.
