# `tar --sparse` cut a file at a read error, and exited with 0 (partly open)

Found by an independent test of the operator's tools, model-labelled.

A file of 41,945,040 bytes had a gap of 1,000 bytes after its header. One read of the backup gave EIO in an outage. GNU tar 1.34 printed nothing, and the archive restored 4,709,888 bytes. With the gap filled, it reported the error.

`st_blocks` counted bytes, but `SEEK_HOLE` [counts blocks](tar-sparse-archive.md). So the file looked sparse and had no hole. From its behaviour, tar then reads the file to find zeros, and takes an error for the end.

| Option | Verdict |
|---|---|
| **Count the gaps as allocated if they total less than one block** | Chosen. Such a file has no hole, so it needs only the inode record. It covers a padded header and a short extension. |
| Let `stat` seek for a hole | Not built. A seek takes tokens from the writers, and reads the whole block map of a file without a hole. |
| Count the touched blocks in the inode record | Exact, but not built. Each commit would look up the neighbours of its mappings, and every stored file would need a migration that reads its block map. |

`test_file_with_a_gap_below_one_block_is_not_sparse` fails without the fix. The reproduction now ends with tar's "Read error" and exit code 2.

## Open

A file with many short gaps, such as padded records, still looks sparse without a hole: `test_file_with_many_short_gaps_is_sparse_only_if_it_has_a_hole` is the expected failure.
The documented backup therefore omits `--sparse`.
