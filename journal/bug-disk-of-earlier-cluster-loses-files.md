# A metadata disk from an earlier cluster of the same name loses closed files

An independent test, model-labelled, started one block server on its disk from before a `format --force`. Closed files gave EIO or were lost in 4 of 4 runs,
and in 2 of 2 on caab361. The control with a zeroed disk passed in its one run.

The finder's cause: the cluster id derives from the name, so the disk is accepted, and its intact peers count as rolled back.

The bug is open. No fix was tried, for lack of time. Left to try: a random cluster id for each format. A new `cluster_name` for each format avoids it.

Such a `data_only` disk loses nothing, but its fence epoch makes the leader restore an intact cluster record, and `status` demands a repair. That is a regression of e6544cb, which is kept
because the old bug left the cluster down. Left to try: accept that epoch only from more than `f` failure groups. By reading, a start after four swapped disks would then stall again.

Test: `test_disk_from_before_a_format_damages_nothing`, an expected failure.
