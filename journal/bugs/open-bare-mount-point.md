# Open: programs write into the bare mount point

**Found by** a review of the [journal](../mount-at-boot.md#what-stays-exposed), model-labelled, and now reproduced: after SIGTERM of the daemon, a write below the mount point succeeds on the local disk, and no other node sees it.

Every network file system has this, because without a mount no request reaches it.

| Option | Why not |
|---|---|
| `chattr +i` on the directory, by the daemon | It changes another file system, and outlasts the mount. The administrator can do it, and the README says so. |
| Leave a dead mount after SIGTERM | `umount`, systemd and scripts take the end of the mount for the end of the stop. It would not cover the time before the first start. |
| Mount beneath a dead mount (Linux 6.5) | It closes only the gap between two system calls of a restart. |

The second option was then built, and dropped. The write after SIGTERM failed, as it should. But a clean stop no longer unmounted, so `rmdir` of the mount point gave EBUSY,
where it succeeds in every release. The time before the first start, and after `umount`, stayed exposed.

No other option exists. Without a mount, only the local directory decides about the write, and the daemon changes no other file system.

**Test:** `test_write_below_the_mount_point_of_a_stopped_node_fails_or_is_shared`, which is expected to fail.

Closed by `fa2fb147`: see [the end of a mount](../end-of-a-mount.md).
