# A zeroed disk of a completely full format 1 cluster is not rebuilt (open)

Found by an independent test of the operator's tools, model-labelled. Data and metadata were full, and one of six disks was zeroed before the first start of the new version.
10.1 MiB stayed in the repair backlog, and `fsck` and `disk replace` waited without a message. The backlog ended 8 s after the deletion of a large file. A disk that is zeroed after the upgrade is rebuilt.

## Cause

The metadata pages of the new disk take sectors that its shards need, and format 1 has no reserve. In one run it had 2.4 MiB of pages and 53.6 MiB of rebuilt shards in a data area of 56 MiB,
all of which the shards of the old disk had occupied. The five other disks are full too, and each already has a shard of every stripe.

## The message

`fsck`, `disk add` and `disk replace` now warn once the backlog has been constant for 8 s, and name the remedy. They go on when files are deleted.

We rejected a timeout. A catch-up, a high load, or the retry delay of 16 s can keep a healthy backlog constant, and a script would take the exit for a failed replacement.

Test: `test_commands_report_a_rebuild_without_progress`, which fails without the warning.

## Open

The rebuild itself was not attempted, because the shards and the pages do not fit together. Left to try: the leader copies regions to narrower stripes, if compaction can free the space for that.

Test: `test_zeroed_disk_of_a_full_cluster_of_format_1_is_rebuilt`, an expected failure.
