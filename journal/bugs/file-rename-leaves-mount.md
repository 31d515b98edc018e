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
The agent would also need an [empty mount namespace](exchanged-mount-point-temporary-name.md), which it can now enter.

A later review measured the price on directories, which have that protocol. Three nodes each renamed 100 entries in their own directory, all of which a fourth had looked up. The load was about 200 on 32 cores.

| Entries | Renames per second, three runs |
|---|---|
| Files, without a watch | 1,128, 842, 686 |
| Directories, with a watch and the permit | 154, 135, 150 |

The price would not be speed alone. `vfs_rename` (`fs/namei.c`, Linux 6.12) takes the inode lock of a file, which each local append, truncation and `fsync` holds until its reply.
The remote rename would wait for that call with the cluster-wide permit, so one stalled append would block such renames on all nodes. Renames of files would also get the ESTALE of that permit.
We judged that worse than the bug, which needs a mount on a single file, and did not build it.

`test_mount_follows_a_remote_rename_of_its_file` is the expected failure.
