# A mount does not follow the remote rename of its file

Found by an independent test of the client, model-labelled, in 2 of 2 runs. `caab361` has it too. The bug is open.

A file had a bind mount in another mount namespace. After another node had renamed it, a write to the new name went to the covered file, and `/proc/self/fd` showed the old name. A node watches only directories, so nothing moves the entry of a file.

No fix was attempted. `d_splice_alias` (`fs/dcache.c`) moves only the entry of a directory, so the agent would have to call `rename`, which `vfs_rename` refuses if the mount is in the agent's own namespace.
For other namespaces it would work, with a watch for each cached file and the cluster-wide permit for each rename of such a file.

`test_mount_follows_a_remote_rename_of_its_file` is the expected failure.
