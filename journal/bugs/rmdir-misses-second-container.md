# After an unmount on the host, a remote rmdir misses a container

An independent test of the kernel adapter, model-labelled, gave two containers different subdirectories as volumes, and unmounted on the host. Another node removed
the working directory of the second container, and created the name again. `getcwd` then returned that path instead of ENOENT.

Cause: the agent enters through the bind mount of the first container, and `drop_entry` takes the name from `getcwd`. Outside the mounted subtree, that gives
`(unreachable)/`, so the lookup had an empty name. For the root of the subtree, it gives the name of the mount point.

Fix: in both cases, the agent uses the name that the daemon expects, as it already does if `getcwd` fails. It costs one `statx` without a request.

Test: both cases of `test_remote_rmdir_reaches_containers_with_different_volumes` fail without the fix.
