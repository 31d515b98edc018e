# `tar --sparse` cut a file at a read error, and exited with 0

Found by an independent test of the operator's tools, model-labelled.

A file of 41,945,040 bytes had a gap of 1,000 bytes after its header. One read of the backup gave EIO in an outage. GNU tar 1.34 printed nothing, and the archive restored 4,709,888 bytes. With the gap filled, it reported the error.

`st_blocks` counted bytes, but `SEEK_HOLE` [counts blocks](tar-sparse-archive.md). So the file looked sparse and had no hole. From its behaviour, tar then reads the file to find zeros, and takes an error for the end.

| Option | Verdict |
|---|---|
| Count the gaps as allocated if they total less than one block | The first fix. Such a file has no hole, so it needs only the inode record. It covers a padded header and a short extension. |
| Let `stat` seek for a hole | Not built. A seek takes tokens from the writers, and reads the whole block map of a file without a hole. |
| Count the touched blocks in the inode record | Exact, but not built. Each commit would look up the neighbours of its mappings, and every stored file would need a migration that reads its block map. |

`test_file_with_a_gap_below_one_block_is_not_sparse` fails without the fix. The reproduction now ends with tar's "Read error" and exit code 2.

## Many short gaps

The first fix left files with many short gaps, such as padded records. Exactness is not needed for them: tar is safe if a file that looks sparse has a hole.
So the inode stores an upper bound of the blocks with data, `touched_block_count`: the sum over the entries of the block map of the blocks that each touches. The sum
needs no look at a neighbour, so a commit reads no further page. If it is below the file's whole blocks, some block is untouched, and `st_blocks` counts bytes as
before. Otherwise the file is reported as dense. That subsumes the first fix. Dirty writes carry the same sum.

The cost is that `du` overstates a file whose holes are smaller than 4 KiB for each of its extents. A block map from before format 5 has no count. Its bound is one block for each
byte, so such a file looks sparse only if under 1/4096 of it is data, until it is rewritten. Counting at the first use would read the whole block map inside a `stat`.
