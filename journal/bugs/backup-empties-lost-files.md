# The backup replaced the copies of lost files with empty ones

Found by an independent operator test, model-labelled. After a loss beyond the fault tolerance and its repair, the manual's `rsync` from a snapshot emptied 19 of 19 good copies, and exited with 0.

A lost file has the size 0, and its `open` fails with EIO, because the request to watch its size checks the contents. An open in a snapshot needs no watcher, so it skipped that request,
and `rsync` does not read an empty file. Each open for reading in a snapshot now asks for an empty range of the block map, which makes the same check.
Checking the cached record instead would save that round trip, but a snapshot's record stays cached while the damage report changes.

The test then showed a second hole, in the live tree too: GNU tar does not open an empty file that everybody may read. A placeholder had the mode 0644, so `tar` archived an empty file without a message.
Placeholders now get 0600, which also keeps a restored private file private. Those that an earlier version stored keep their mode, and `fsck` lists them.

**Cost:** one round trip for each open in a snapshot. Other users than root get EACCES for a placeholder, not EIO.

Test: `test_documented_backup_fails_on_a_lost_file_and_keeps_its_copy`, which runs the commands as the manual prints them. Both commands exit with 0 on `5e99bc4a`.
