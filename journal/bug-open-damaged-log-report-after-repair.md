# A damaged log is reported after a clean repair and a crash

Seen by an independent test of the fix for [lost region tables](bug-lost-region-table-trims-intact-shards.md), model-labelled.
Three of six disks were zeroed in a running cluster with a fault tolerance of 1. `fsck --repair` and `scrub` ended clean.
After a crash of all processes, `status` reported "the logs of 1 members are damaged", and `fsck` found leaked log blocks. The crash made no further file unreadable.

It was seen in one run, and in one run of a build from before that fix, so that fix did not cause it. No release was compared.

## Cause

We zeroed each run of three adjacent disks of six. In three of the six cases the report followed, and the leaked blocks always belonged to the incarnation of the leader that ran during the repair.
By reading, its rings had lost every replica, so their [stamp](../docs/internals/damage.md#logs) lacks the current loss count. The repair skips the logs of active members, so the damage shows only at the next replay.

## Open

No fix was attempted. Left to try: the leader writes a new stamp after the checkpoint that fsck requests, or the repair expels the leader's member and checks again.

Expected failure: `test_crash_after_a_clean_repair_causes_no_report_of_a_damaged_log`.
