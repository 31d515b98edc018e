# A failed `format --force` deletes a disk file that is below `disk_size`

Open. Found by an independent test of the operator's tools, model-labelled, after [the fix for shared files](refused-format-deletes-shared-disk.md).

If one disk file is below `disk_size` and a later one cannot be created, for example because its parent is a regular file, the command exits with 1 and the first file is gone (2 of 2 runs).
`--force` had asked for its overwrite, but the command promises to check every disk before it writes to any.

Cause: `create_missing_file` removes the old file before the later files exist, and `remove_created_files` removes its replacement.

No fix was tried. To try: create each replacement under a temporary name, and rename them when all exist. That needs space for both files.

Test: `test_failed_format_preserves_a_disk_file_below_disk_size`, which is expected to fail.
