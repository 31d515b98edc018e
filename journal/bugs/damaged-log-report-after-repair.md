# A damaged log is reported after a clean repair and a crash

Seen by an independent test of the fix for [lost region tables](lost-region-table-trims-intact-shards.md), model-labelled.
Three of six disks were zeroed in a running cluster with a fault tolerance of 1. `fsck --repair` and `scrub` ended clean.
After a crash of all processes, `status` reported "the logs of 1 members are damaged", and `fsck` found leaked log blocks. The crash made no further file unreadable.

It was seen in one run, and in one run of a build from before that fix, so that fix did not cause it. No release was compared.

## Cause

We zeroed each run of three adjacent disks of six. In three of the six cases the report followed, and the leaked blocks always belonged to the incarnation of the leader that ran during the repair.
By reading, its rings had lost every replica, so their [stamp](../../docs/internals/damage.md#logs) lacks the current loss count. The repair skips the logs of active members, so the damage shows only at the next replay.

An independent test of the operator's tools, model-labelled, found the same cause and reproduced it in 2 of 2 runs with corrupted replicas. It showed that standby managers are affected too.

## Fix

The request with which fsck has the leader checkpoint now also restores the rings of the managers.

- The leader reads the loss count, waits until its present records are trimmed, writes the header and the snapshot again, and then stamps the ring with the count that it read.
  A ring stays damaged while it lacks a record that is still needed, and after any further loss.
- A standby has never written a record, so the leader only stamps its rings.

Our first plan, a stamp after the checkpoint, was wrong by reading. A checkpoint without new records writes no header. A replay would then start at block 1,
take the trimmed blocks for the end of the ring, and drop every later record without a report. We did not try to expel the managers, which would cost an election for each repair.

Cost: two reads for each manager in each check, and a copy of each ring's snapshot in memory.

Tests: `test_crash_after_a_clean_repair_causes_no_report_of_a_damaged_log` and `test_crash_of_a_standby_after_a_clean_repair_causes_no_report_of_a_damaged_log`,
which both fail without the fix, and `LostRingTest`.
