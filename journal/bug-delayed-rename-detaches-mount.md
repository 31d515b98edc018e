# A delayed rename from outside the PID namespace detaches a mount

Found by `test_mount_follows_a_rename_during_lookups_of_the_old_name[local-pid_namespace]`, which failed once at a load of about 210 on 32 cores. The bug is open.

A caller outside the daemon's PID namespace renamed a directory with a nested mount, while other threads looked up its names. The path of the mount then led to the covered file.
With those threads at nice 12 and a load of about 150, the test failed in 6 of 9 runs on the code before the [fix of exchanges](bug-exchanged-mount-point-temporary-name.md).

We did not trace it. All these threads have the id 0, so the daemon cannot wait for one of them, and the code has two gaps.

| Preempted thread | Gap |
|---|---|
| The renaming one, before it applies its reply | `has_unapplied_rename` is set only for a thread with an id. A later lookup finds the old entry, and its ENOENT drops it. |
| One that has found the old entry, before it sends its LOOKUP | It is covered for [at most 200 ms](bug-rename-detaches-mounts.md#left). |

No fix was tried. For the first gap, the agent could wait for the inode lock of the old parent, which the renaming thread holds until the entry has moved.

`test_mount_follows_a_delayed_rename_from_outside_the_pid_namespace` is the expected failure, and often passes.
