# A read-only descriptor was reopened on disks of another history

A known issue of release 0.5.0, found by reading.

After an expulsion, a node reopens its read-only descriptors by inode number. If all disks had been replaced by old images meanwhile, that number could name an older version of the file, or later another user's file.

`Node` now compares the stamp of each new session with the last one of the previous session, as a resumption does. After a difference, `FileReopener` fails every open file for good.
To end the daemon instead would also cover working directories and `O_PATH` descriptors, which keep their inode numbers. But the current disks may return while nodes run, and each would then need a new mount.

It costs nothing in a cluster that keeps its disks. `test_descriptors_after_restore.py` fails with release 0.5.0, where the descriptor reads the old contents.

## What remains

The first version of the test truncated the file before the restore, and hung for 10 minutes, with release 0.5.0 too. `perf` showed the event loop in `handle_getattr`, which repeats its fetch while the node id
has a newer generation than the result. Old images never reach that generation, so the daemon spins, and only its end frees the callers. Every node id would have to be dropped after a change of the history,
or the daemon would have to exit. Neither is built. The manual's restore, which stops all nodes first, is not affected.
`test_running_node_reads_a_file_that_was_truncated_after_the_images` is an expected failure.
