# A reused process id disables the refusal of an orphan

Open. Found by an independent test of locks, model-labelled.

## Symptom

An unrelated process with a fork record exited while no daemon ran, and a child of the holder got its id. After the restart, that child forked a job and exited.
The job overwrote the data of the node that had the lock by then, in 2 of 2 runs. With another id, it got EIO.
The test selected the id with `clone3` and `set_tid`. Neither a natural wraparound nor the released commits were run.

## Cause, by reading

`find_original_ancestor` accepts a record of any age for an exited ancestor (`TimePoint::min()`). It reaches the parent of the unrelated process and leaves `unattributed_fork_time` unset,
so [the rule for unknown origins](bug-orphan-without-fork-record.md) does not apply.

## Fix left to try

None was attempted, for lack of time to test one. Reject a record that is older than the ancestor's entry in `LostLocks::start_times`. That does not cover an ancestor that exits before the scan.

`test_orphan_of_a_child_with_a_reused_id_changes_nothing` in `tests/system/test_known_issues_locks.py` is the expected failure. It is skipped if `clone3` cannot select the id.
