# The manual's incremental backup kept a half-written file

Found by an independent field test, model-labelled. A snapshot fell between two writes to a file of final size, and the last write was in the same second. The next `rsync` skipped the file, and so did all later ones.

`rsync` compares whole seconds by default. The times in both snapshots were right, so the fault was in the manual's command, which now has `--modify-window=-1`. `--checksum` would work on any target, but reads every byte.
The same reading found that the command kept removed files, that a socket made `tar` print a message in every run, and that the section did not say what a restore omits. `tar` also gets `--format=posix`,
which its options for attributes only implied. Nothing costs time.

Test: `test_repeated_backup_equals_the_last_snapshot` runs the commands as they are printed, and fails with those of `5e99bc4a`.
