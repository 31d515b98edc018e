# The job of an exited locker writes under a lost lock

Found by an independent test of locks, model-labelled.

## Symptom

In `exec 9>lock; (flock 9; job 9>&- &)`, the subshell exits and the shell keeps the lock. After an expulsion or a restart, a second node took the lock and wrote a file, and the job overwrote it.
It failed in each completed run, also with fork records of both the job and the subshell. If the subshell waits, the job gets EIO. The released commits were not run.

In a variant, the subshell starts the job after a restart of the daemon (2 of 2 runs). The test attributes that to 1ac7a24: a build shortly before it gave EIO, although an earlier one wrote too.
That job is refused if it inherits the descriptor.

## Cause

The subshell was forked before the grant, so `list_lineage` either does not reach the shell, or gives it a `max_grant_time` that precedes the grant. Nothing records that the exited subshell was a holder:
the locker's id is that of `flock(1)`. In the variant, `get_origin_start_time` exempts the orphans of each process that is older than the grant, which a locker always is.

## Fix

- For a `flock` or OFD lock, the holder's fork is compared with the open, and the orphan's own fork with the grant. Comparing only the open would also refuse a job that was detached between the two.
- The recording starts at the first grant, so the subshell usually had no record. If the open precedes the recording, the request now adds records for the caller's ancestors and the opener's descendants since the open.
  An ancestor that is already an orphan is linked to the opener. These records survive a restart, which fixes the variant: its chain no longer ends at an unrecorded process.
- A zombie does not bound the time of the grant. The first version overlooked that `/proc` shows an exited locker until its subreaper has waited for it.
- The time of such a record is at most the start of the recording. The first version used the end of the 10 ms tick. By reading, that can follow the job's fork, and a compaction then cuts the chain.
  `test_job_of_a_short_lived_locker_changes_nothing_after_a_compaction` did not show that on the loaded machine.

## Cost

A `flock` or OFD lock needs one inspection if the recording has started since its open. That reads each unrecorded descendant of the opener from after the open.
Without descendants, the median of such a `flock` rose from 0.21 and 0.41 ms to 0.56 and 0.46 ms, in two runs on a loaded machine.
A process that the holder has forked since the open counts even if it has closed the descriptor, as it does while it is the holder's child. So does a locker from after the open that got its descriptor through a socket.

## Left

A process that has inherited the descriptor before the recording, and is neither the locker nor its ancestor, gets no record if it is already an orphan. Its job is not refused after its exit.

| Option | Verdict |
|---|---|
| The parent id in the connector's exit event | Measured with 500 subshells of `bash`: 3 events had the parent id 0. It would only narrow the bug, and double the events that a paused daemon must queue. |
| Read all processes at the first grant | Exact, but such a scan took [0.1 to 0.6 s](orphan-without-fork-record.md), and each `flock` on a mount without other locks would wait for it. |
| Read the `children` file of every thread | [Built later](jobs-missing-from-fork-search.md). It still misses an orphan. |
| Count the process when it closes the locked description | [Built later](open-cases-of-lost-lock-tracking.md#fix). `test_job_of_an_unrecorded_orphan_that_shares_the_lock_changes_nothing` passes. |
| Read the descriptors of all processes at a restart | Not built. It misses a close while no daemon runs, and on a dead mount it cannot distinguish a holder from a waiter. |

The bug remains if that close follows the end of the daemon, because a dead mount sends no FLUSH. Only the scan at the first grant would cover that, and 7,000 processes took 2 s on a loaded machine.
The expected failure is `test_job_of_an_unrecorded_orphan_from_during_a_restart_changes_nothing`.

## Tests

`test_job_of_an_exited_locker_changes_nothing`, whose four cases failed without the fix, `test_job_of_an_unrecorded_child_that_shares_the_lock_changes_nothing`
and `test_orphan_from_between_the_open_and_the_grant_is_not_refused` in `tests/system/test_fork_records.py`
