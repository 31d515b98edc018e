# `gyrefs format` did not sync the directories that it created

Inferred by a review of the documented limits, model-labelled. A log of the command's `fsync` calls confirmed it; no power loss was run.

The command created the missing ancestors of a disk file, and synced only the file and its own directory. On a file system that does not order directory
changes, a power loss could take the ancestor, and with it the disk. `gyrefs cluster up` had the same fault for its directory.

Both now sync the parent of each directory that they create. The cost is one sync for each.

Test: `tests/system/test_format_durability.py`.
