# The agent makes the unmount of a container's mount fail with EBUSY

An independent test of the kernel adapter, model-labelled, found this regression of [the search for a detached mount](agent-cannot-reach-detached-mount.md).
After an unmount on the host, a container unmounted unused bind mounts while another node renamed a directory and changed a mode. It got EBUSY 32 times for
400 unmounts. A repetition succeeded.

Cause: during each command, the agent has its working directory and descriptors in the first mount that the search has found.

No fix was run. These options were rejected by reading:

| Option | Reason |
|---|---|
| Removing the search | Containers would again get misplaced writes, EIO and SIGBUS, which is worse. |
| Preferring working directories, whose mounts are busy anyway | It does not help a container that has only descriptors. |
| A private copy from `open_tree` | The kernel copies only mounts of the caller's namespace. The agent would have to enter the container's, and would use the mount during the copy. |

Test: `test_unused_bind_mount_of_a_container_is_not_busy_during_remote_renames` is an expected failure.

Closed by `fa2fb147`: see [the end of a mount](../end-of-a-mount.md).
