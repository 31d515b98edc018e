# A file handle opened another file after a restart

An independent test of the client, model-labelled, took a handle with `name_to_handle_at`, restarted the daemon, and wrote through `open_by_handle_at`. The write
replaced the data of another file, in 2 of 2 runs. An NFS server keeps such handles for its clients.

The kernel's handle is the node id and its generation. Ids counted from 1 in every mount, and the generation is always 0.

The ids of a mount now start at a random value below 2^63. Two mounts with a billion ids each overlap with a probability of 2^-32. A random generation would give the same bound for any number
of ids, but a weaker one for ordinary numbers, and the agent would need it in each command. A handle of another mount gives ESTALE, as does one whose inode the kernel has evicted.
Handles that last would need `FUSE_EXPORT_SUPPORT` and ids that are derived from inodes, which the [new ids](../node-ids.md) rule out.

The change costs nothing. `tests/system/test_file_handles.py` tests it.
