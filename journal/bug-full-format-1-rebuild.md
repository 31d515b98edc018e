# A zeroed disk of a completely full format 1 cluster is not rebuilt (open)

Found by an independent test of the operator's tools, model-labelled. Data and metadata were full, and one of six disks was zeroed before the first start of the new version.
10.1 MiB stayed in the repair backlog, and `fsck` and `disk replace` waited without a message. The backlog ended 8 s after the deletion of a large file. A disk that is zeroed after the upgrade is rebuilt.

The tester's guess, not confirmed: the metadata pages of the new disk take sectors that its shards need, and format 1 has no reserve. `wait_until_quiet` then waits for the backlog without a timeout.

No fix was attempted. Left to try: fsck ends its wait if the backlog makes no progress.

Test: `test_zeroed_disk_of_a_full_cluster_of_format_1_is_rebuilt`, an expected failure.
