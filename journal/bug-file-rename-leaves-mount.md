# A mount does not follow the remote rename of its file

Found by an independent test of the client, model-labelled, in 2 of 2 runs. `caab361` has it too. The bug is open.

A file had a bind mount in another mount namespace. After another node had renamed it, a write to the new name went to the covered file, and `/proc/self/fd` showed the old name. A node watches only directories, so nothing moves the entry of a file.

`d_splice_alias` (`fs/dcache.c`) moves only the entry of a directory, so the agent has to call `rename`.

## A failed attempt

A lookup that found a cached file with one link under another name failed with ESTALE. The agent renamed the entry, and the kernel's retry waited for that.

| Case | Result |
|---|---|
| The mount is in a private namespace, and the new name is looked up first | The mount follows. `/proc` shows the old name until that lookup. |
| The old name is looked up first | The mount is detached. An inode stores no name, and a file no parent, so the daemon has no target for the move. |
| The same, after a new file has got the old name | The mount is detached. |
| The mount is in the agent's namespace | It does not follow, since `vfs_rename` refuses a local mount point. |

It also used the only retry of the first call on every renamed file, with or without a mount. It was dropped.

## Not tried

An exact fix needs a watch for each cached file, because no request reports a mount. Each first lookup would request a token, and each rename of such a file would take the cluster-wide permit.
The agent would also need a mount namespace of its own.

`test_mount_follows_a_remote_rename_of_its_file` is the expected failure.
