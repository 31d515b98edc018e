# A failed `format --force` deletes a disk file that is below `disk_size`

Fixed. Found by an independent test of the operator's tools, model-labelled, after [the fix for shared files](refused-format-deletes-shared-disk.md).

If one disk file is below `disk_size` and a later one cannot be created, for example because its parent is a regular file, the command exits with 1 and the first file is gone (2 of 2 runs).
`--force` had asked for its overwrite, but the command promises to check every disk before it writes to any.

Cause: the command removed the old file before the later files existed, and then removed its replacement.

| Option | Verdict |
|---|---|
| Create each replacement under a temporary name, and rename them when all exist | Needs space for both files. Not built. |
| Create the missing files before any replacement | A second replacement can still fail with ENOSPC. Not built. |
| Extend the file in place, and truncate it to its old size after a failure | Chosen. The file is then formatted like any that is large enough, and keeps its mode. |

Tests: `test_failed_format_preserves_a_disk_file_below_disk_size`, which now also compares the contents, and `test_forced_format_extends_and_empties_disk_files_below_disk_size`.
