# The test of refused trims refused no trim

Found by a developer, model-labelled, when [an unrelated change](short-rollback-unreported.md) made `RefusedTrimIsRepeatedAndDelaysNoOtherTrim` miss its coverage assertion.
Without that change, it failed with 17 of 24 seeds.

It freed every second write, to split the runs of each shard. But successive writes alternate between two regions, so it freed whole shards, which is never refused.
In the traced run, `probe_shard_table_full` counted refused allocations.

It now frees every second row of each region. That alone still refused nothing: the logs fell from 57 to 48 units before the first trim, by reading because the
leader granted the work area to the pages. So the setup also isolates each disk until its pages have taken that area. The old assertions remain. Two new ones
require a refused trim and a log that is still full.

It passes with 24 of 24 seeds. It fails with all 24 if the leader forgets a refused trim, and with all 24 if it stops at the first refused call.
