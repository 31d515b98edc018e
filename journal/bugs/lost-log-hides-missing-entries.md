# A directory lacked entries without an error after the loss of a metadata log

A known issue of release 0.5.0, found by reading. It needs damage in more than `f` failure groups.

The recovery marked all inodes of the log's owner as suspect, and fsck listed them. But only regular files gave EIO. A directory answered ENOENT for a name that had been created, and its listing ended without an error.

A suspect directory now behaves like a damaged one: its stored names work, and an unknown name or the end of a listing gives EIO. The damage report has a flag for that, because the loss of a write log changes no directory.

Cost: no name can be created in such a directory until the repair. The cluster record has one more field.

## Left

If the token servers have restarted too, every older inode is suspect, and directories give no error. The first version covered that case, and then no file could be created anywhere after an interrupted repair:
`test_files_of_a_node_that_was_paused_during_a_merge_survive_its_crash` failed in 2 of 2 runs.

Attributes may lack their last changes, and removed names may be back. To fail `stat` or the lookup of a stored name would make every file below a suspect directory unreachable, so that nothing could be copied before the repair. That was not built.

Test: `DamageTest.LostMetadataLogHidesNoMissingEntry`, which fails without the guard `suspect_directory`.
