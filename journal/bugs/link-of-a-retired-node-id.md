# After a restore, `linkat` of an old descriptor named another file

Found by an independent test of the fixes for restored disks, model-labelled. A process had an `O_TMPFILE` file open while all disks were replaced by older images, and a new file got the same inode number.
Its `linkat` then succeeded, and made a hard link of that other file (2 of 2 runs). The manual's restore unmounts the nodes first.

## Cause and fix

`FileReopener::admit_request` tested `is_of_other_history` only for the node of the request. Three requests have a second node id:

| Request | Now |
|---|---|
| LINK, `oldnodeid` | ESTALE |
| RENAME, `newdir` | ESTALE, once [its directory is retired](descriptor-reopened-on-old-images.md#working-directories) |
| COPY_FILE_RANGE, `nodeid_out` | Unchanged: its handle gives EIO |

By reading, there were two more mistakes. The test preceded the wait for the refresh, during which the history changes, so it now follows that wait too.
And `NodeTable` passed permissions between all ids of an inode number, so a retired id with a higher version could give its mode to the new file.

## Test

`test_descriptor_of_another_history_affects_no_file_with_its_inode_number` gets a link count of 2 with the binary of `0cf21e9c`.
Its first version found no equal inode number in 100 creations: a number contains the incarnation of its creator, so the test now expels the node once in the first history.

## Left

A request without a handle, such as `chmod` through an `O_PATH` descriptor, can be admitted while the node waits for the cluster. It then runs once in the other history.
That is the same file, unless another node has reused the number before this one has rejoined. This is from reading.
