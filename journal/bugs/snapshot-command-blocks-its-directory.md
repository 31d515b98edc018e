# A waiting `snapshot create` blocks its directory (open)

Found in release 0.5.0 by an independent field test, model-labelled.

While the command waited 4 s for a silent node, listings, creations and first lookups in its directory waited too, on the command's node. So did another node's rename of a subdirectory. `quota set` blocked a listing in the same way.

## Cause

This is from reading the code. The command is one `setxattr` call, for which Linux holds the directory's inode lock. `execute_snapshot_command` replies only after the last attempt.

## Suggested fix

No fix was tried. Let `setxattr` only start the command, and wait with `getxattr`, as `project create` does.

## Test

`test_waiting_snapshot_creation_does_not_block_the_listing_of_its_directory` is an expected failure.
