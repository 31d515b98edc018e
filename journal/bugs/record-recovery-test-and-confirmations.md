# A late shard confirmation restored the records that a test had destroyed

`RestoresALostTableAndTheShardsOfAWipedDisk` counted 0 recovered records instead of 8. The defect was in the test; all data was readable.

The test waited 2 s, requested a checkpoint, and then destroyed the table's root block. `ShardConfirmer` also needs about 2 s: one interval before its round, and up to one until the leader publishes the write counter.
After a change of the simulated timing, its 48 confirmations were logged during that checkpoint. The replay then restored all 8 records from the log, so the salvage had to infer no layout.
A trace showed the 48 calls of `encode_region_record` inside `checkpoint_all`, and one existing entry for each region in `recover_region`.

A longer delay would still depend on those intervals. `damage_table` now waits until the stored table has only confirmed shards, and then requests the checkpoint. The faults and the assertions are unchanged.
