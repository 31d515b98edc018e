# A mount in a namespace without a process was detached

A model-labelled review suspected it. A descriptor, or a bind mount of its file, keeps such a namespace alive, and [the search](detached-mounts.md) read only the tables in `/proc`.

The suspected trigger, a lookup that times out, did not reproduce. A minimal FUSE server showed why: this build of Linux 7.3 keeps the entry if its revalidation gives EIO. A remote `chmod` beside a daemon
without the agent did lose the mount, through the same search.

| Option | Verdict |
|---|---|
| Assume a mount for every cached entry | Each timeout would give ENOMEM, and no file would get a new id. |
| Enter each namespace that a mount table lists | It misses one that only a descriptor holds, and opens paths that a user controls. |
| **`NS_MNT_GET_NEXT`, `listmount` and `statmount`** | Chosen. They need Linux 6.12, `CAP_SYS_ADMIN` and the initial PID namespace. Otherwise the test is an expected failure. |

We later tried the first option for renamed directories only, and only where the kernel lists no namespaces (`journal/patches/assume-mount-after-incomplete-search.patch`, base `e8599149`).
`test_mount_in_an_invisible_namespace_follows_a_rename_during_lookups` then passed. But `test_lookup_during_a_rename_ignores_a_chroot_in_another_file_system` failed: the old name of a directory without any mount gave ENOMEM during its rename.
Ordinary programs would get that on every kernel before 6.12, so the patch was not merged.

A search costs one more ioctl for each namespace, and one call for each mount of a namespace without a process.

The second suspicion also reproduced: without the agent, lookups of 70 hard links and a remote `chmod` detach the mount on the first name. It stays open. An unbounded list of names would grow with
each temporary link of a lock file, because the kernel does not report which names it still has.

Tests: `test_file_mount_in_namespace_without_process_outlasts_remote_chmod`, and the expected failure `test_file_mount_outlasts_new_node_id_of_many_hard_links`.

The first version used the C library for its descriptors. The thread has a private descriptor table, so ThreadSanitizer reported a race with the event loop in the system tests. It now uses `raw_calls.h`.
