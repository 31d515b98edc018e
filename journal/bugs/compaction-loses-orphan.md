# A compaction of the fork records let orphans write under a lost lock

Found by an independent test of [the fork recording](orphaned-job-writes.md), model-labelled.

## Symptom

After an expulsion, a holder started jobs by double forks, 16 at a time. 2 of 3,643 and 2 of 3,759 jobs created a file while another node had the lock.

## Cause

1. `compact_records` tested the ids after it had drained the socket. A process that forked and exited in between lost its record, while the event of its child was still queued.
2. An inspection follows a chain of exited ancestors one record at a time, on another thread. A compaction between two steps removed the next record. This one was found by reading, and not shown alone.

## Fix

The compaction tests the ids, drains the socket again, and then removes records. A process has sent all its fork events before it exits. It also works on a copy of the table,
so an inspection keeps the one with which it began. That copy is the cost, once for at least 1,024 forks.

## Test

`test_jobs_that_are_orphaned_during_a_compaction_change_nothing` in `tests/system/test_lost_locks.py`. Without the fix, 5 or 6 of its 2,400 jobs escaped in each of three runs.

The orphan test used to skip if the daemon logged `cannot record forks`, which a fault of the daemon would cause too. Both tests now subscribe to the process connector themselves, and skip only if that fails.
