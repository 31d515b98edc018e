# `gyrefs format --force` deletes a shared disk file before it refuses

Found by an independent test of the fix f1aa00d, model-labelled. Several block servers name one existing file that is smaller than `disk_size`,
through a symbolic link or with different host addresses. The command refuses, but has deleted the file, although it should check every disk before it writes any.

## Cause

With `--force`, `check_disk` accepts a file below `disk_size` and releases its lock. `create_missing_file` replaces the file for the first block server,
and detects the duplicate only for the second. The cleanup then removes the replacement.

The loss of the contents is not a regression: before f1aa00d, the command replaced the file too, and reported success.

## Fix

`check_disk` compares each path with the earlier ones, before any file is changed: by device and inode, and by canonical path for a file that does not exist.
So hard links are refused too, which the command used to replace with separate files. `create_missing_file` repeats the comparison, because a symbolic link
can point to a directory that the command has only just created. No attempt failed, and the fix has no cost.

Test: `test_refused_format_preserves_a_shared_disk_file_below_disk_size`. Both of its cases fail without the fix.
