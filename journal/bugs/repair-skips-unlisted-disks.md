# A repair skipped the disks that its configuration file lacked

Found by an independent test of the operator's tools, model-labelled. caab361 has it too. Disks were added, every replica of some metadata was damaged, and `fsck --repair` ran with the earlier file.
It stalled without a message, or reported a clean file system while `status` still demanded a repair.

The watcher of the replica sets called only the block servers of the file, because no leader may be there to supply the disk table. It now fetches that table from the block servers,
as a manager does, and calls the servers of both.

Test: `test_repair_merges_the_replicas_on_disks_that_its_configuration_lacks`. It failed in 2 of 3 runs without the fix, because the placement varies.
