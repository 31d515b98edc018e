# A waiting `snapshot create` blocks its directory

Found in release 0.5.0 by an independent field test, model-labelled.

While the command waited 4 s for a silent node, listings, creations and first lookups in its directory waited too, on the command's node. So did another node's rename of a subdirectory. `quota set` blocked a listing in the same way.

## Cause

The command is one `setxattr` call, for which Linux holds the directory's inode lock. `execute_snapshot_command` replies only after the last attempt.

## Fix

`setxattr` only starts the command, under an id that the caller chooses, and a `getxattr` with that id waits for its result (`CommandTable`). The command keeps the deadline of the `setxattr`.
If the query fails, the program says that the outcome is unknown. A command goes on if its program is killed.

An `ioctl` would take no lock and need no table, but it needs an open directory, and `snapshot delete` must depend on no other call.

## Test

`test_waiting_command_does_not_block_its_directory`
