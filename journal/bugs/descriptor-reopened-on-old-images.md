# A read-only descriptor was reopened on disks of another history

A known issue of release 0.5.0, found by reading.

After an expulsion, a node reopens its read-only descriptors by inode number. If all disks had been replaced by old images meanwhile, that number could name an older version of the file, or later another user's file.

`Node` now compares the stamp of each new session with the last one of the previous session, as a resumption does. After a difference, `FileReopener` fails every open file for good.
To end the daemon instead would also cover working directories and `O_PATH` descriptors. But the current disks may return while nodes run, and each would then need a new mount.

It costs nothing in a cluster that keeps its disks. `test_descriptors_after_restore.py` fails with release 0.5.0, where the descriptor reads the old contents.

## The daemon spun

The first version of the test truncated the file before the restore, and hung for 10 minutes, with release 0.5.0 too. `perf` showed the event loop in `handle_getattr`, which repeats its fetch while the node id
has a newer generation than the result. Old images never reach that generation, so the daemon spun, and only its end freed the callers. A `chmod` after the images had the same effect, also on a directory.

`NodeTable::retire_nodes` now follows each change of the history. The id of a file is superseded, and requests for it give ESTALE, so the kernel looks up a new one.
A directory keeps its id, because a new one would detach the mounts below it, and forgets its generation and permission version.

`test_running_node_shows_the_size_and_modes_of_the_images` replaces the expected failure, and times out with the earlier program.

## Working directories

A working directory kept its inode number. Once a new directory had that number, the kernel moved the entry, and the process wrote into the other directory. A new file with that number made the calls fail with EIO.

An inode has no creation time, so nothing in it shows whether both histories mean the same directory. `DirectoryTracker::verify_inode` therefore looks up the path of each cached directory on the new disks, from the root down.
If it leads to the same number, the id stays. Otherwise it is retired, and all requests for it give ESTALE. The check precedes each request for the directory and each update of its entry.
The parents matter: `mkdir -p lost/child` and `mkdir -p new/child` give both children the same name, number and parent number.

**Cost:** one lookup for each cached directory after a change of the history. A directory that was renamed after the images is now stale too, and the mounts below it are detached.

Both cases of `test_working_directory_of_another_history_is_stale` fail with the binary of `0cf21e9c`.
