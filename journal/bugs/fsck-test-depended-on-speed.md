# A test of repair passed only if the cluster stopped quickly

Found by the test suite under ASan, at a load average of 170: in `test_corruption_within_the_fault_tolerance_is_repaired`, `fsck` reported the sectors that the test had corrupted.

`fsck` was right. It only waits for repairs, and a restart verifies only the shards that are not confirmed yet. The test relied on stopping the cluster before the confirmation, which takes a few
seconds. With a delay of 12 s before the stop, it fails on `caab361` too.

The test now runs the scrub, which is the documented repair, before each `fsck`. Its corruption and its assertions are unchanged.

An independent review, model-labelled, agreed that the old test was wrong, and found the new one weaker in two respects. `test_fsck_waits_for_the_repair_of_a_zeroed_disk` and
`DiskRestartTest.RestartRepairsACorruptSectorOfAnUnconfirmedShard`, which it proposed, cover those.
