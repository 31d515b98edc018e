# A reused process id disables the refusal of an orphan

Found by an independent test of locks, model-labelled.

## Symptom

An unrelated process with a fork record exited while no daemon ran, and a child of the holder got its id. After the restart, that child forked a job and exited.
The job overwrote the data of the node that had the lock by then, in 2 of 2 runs. With another id, it got EIO.
The test selected the id with `clone3` and `set_tid`. Neither a natural wraparound nor the released commits were run.

## Cause

`find_original_ancestor` accepts a record of any age for an exited ancestor (`TimePoint::min()`). It reaches the parent of the unrelated process and leaves `unattributed_fork_time` unset,
so [the rule for unknown origins](orphan-without-fork-record.md) does not apply.

## Fix

The scan of the start times adds a record without an ancestor for each process that is younger than the last record of its id. Dropped events cause the same bug, and 40,000 forks can well wrap the ids, so they now start that scan too.
The cost is one scan of `/proc` for each overflow, off the event loop.

Rejecting the old record in `find_original_ancestor` would not suffice: a compaction links the job directly to the unrelated parent, and a second restart forgets the start time.
Removing it would cut the chains of the earlier process's own orphans.

## Left

A child that forks and exits between the daemon's subscription and the scan leaves no start time. Its fork event equals one of the recorded process. Distrusting all such records would let
the `setsid` job of a holder's recorded child write, which needs no reused id. So would a subscription after the scan.
`test_orphan_of_a_reused_id_that_exits_during_the_restart_changes_nothing` is the expected failure.

## Test

`test_orphan_of_a_child_with_a_reused_id_changes_nothing` in `tests/system/test_fork_records.py`. It is skipped if `clone3` cannot select the id.
