# Added disks that had not started counted as failed groups

An independent operator test, model-labelled, found it. After `disk add --no-wait` for two disks at `f` = 1, `status` was `critical`, and `disk replace` refused the new address of a dead disk.

Both counted each disk that is down. They now omit an added disk that has never had a lease, which holds nothing. `status` still lists it as down. It costs nothing.

Test: `test_added_disks_that_have_not_started_are_no_failed_groups`, which fails with the earlier program.
