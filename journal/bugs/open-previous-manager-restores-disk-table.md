# A manager from before a format installs its disk table

Found by an independent test of [the fix](previous-manager-overwrites-disk-table.md), model-labelled.
A standby is paused while a cluster with an added disk is formatted again without that disk. It resumes, and the leader restarts.
`status` then reports a lost cluster record, and the added disk as down, also after a restart of all processes. All 100 files of the finder stayed intact.

## Cause, from reading

| State of the paused manager | Cause | Regression |
|---|---|---|
| The added disk is data-only, or never started | `restore_cluster_record` prefers the manager's table, because its epoch is higher than that of the new cluster. | No: caab361 fails with the data-only disk too. |
| The added disk stopped at the split, before any move | The table passes `is_split_of`, so the block servers adopt it. The fix had stated this limit. | Yes: it failed in 3 of 3 runs, and caab361 passed its one run. |

## Fix

Both tables have another [instance id](disk-of-earlier-cluster-loses-files.md) than the new cluster. The block servers ignore such a table, and the manager drops it when it
reads the record or hears from them. There is no further cost. Two clusters whose first leaders both predate that id are still not distinguished.

Test: `test_manager_from_before_a_format_does_not_restore_its_disk_table`, which fails without the fix. The variant with the split has no test of its own.
