# Six open bugs in the tracking of lost locks

Found by an independent test of the fix, model-labelled. That fix is 31fbd58, for [missed jobs](bug-jobs-missing-from-fork-search.md) and [the order of lock records](bug-lock-record-out-of-grant-order.md).
The test compared it with two earlier builds, and did not run the released commits. Each bug needs a node that loses its locks.

No fix was attempted, for lack of time. The causes come from reading the code, and none of the proposed fixes has been tried.

## Regressions of 31fbd58

The commit is kept, because the old bugs were worse: an interrupted wait downgraded a write lock in about half of the iterations of a race, and several kinds of jobs wrote without their lock.

| Number | Symptom | Cause | Fix left to try |
|---|---|---|---|
| 1 | After the opener's exit, each write of a permitted job took 73 to 1,034 ms instead of 2 to 8 ms, on a loaded machine with 1,100 to 1,600 processes. | `descends_from_exited_opener` also holds for an exited process, so `has_holder_from_before_open` reads every process for each change. | Cache the negative result for each lost lock. |
| 2 | A service detaches without the descriptor before the grant. One of its jobs locks another file, and a second job gets a false EIO. | `collect_grant_times` keeps one time for each process across all locks. | Compute the grant times for each lock. |
| 3 | A child from the 10 ms tick of the open closes the descriptor, starts a job after the grant, and exits. The job overwrites the next holder's data. The older of the two builds failed too, in any tick. | `read_missed_descendants` records such a child only if it has the descriptor. That replaced a false EIO with a missed refusal. | Record the child and accept the false EIO, or store the last allocated process id at the open to order the two. |

## Cases that 31fbd58 did not fix

| Number | Symptom | Cause | Fix left to try |
|---|---|---|---|
| 4 | A detached process locks a file whose opener has exited, and then a file of the shell. Its job overwrites the next holder's data. | The first lock links the chain to its exited opener, which has no record. The second keeps those records, so the chain never reaches the shell. | Link the unrecorded end of the chain to the second opener. |
| 5 | A detached process upgrades the shell's shared lock and closes its descriptor. Its job overwrites the next holder's data. | `add_holder` keeps only the first locker of a description. | Record each locker. |
| 6 | `LOCK_SH` overlaps a failing upgrade on one description while the managers are paused. No lock is left, but the process gets EIO after an expulsion (4 and 5 of 64 clients, 10 in an earlier build). | `LockClient::set_lock` removes the old `flock` lock without `handle_change`, so the record keeps the shared grant. | Report that removal, so that it also lowers the pending grants. |

## Tests

The expected failures are in `tests/system/test_known_issues_locks.py`. Tests 1 to 3 passed with a build from shortly before 31fbd58. Tests 2 to 6 passed with their triggers removed.

1. `test_writes_of_a_permitted_job_do_not_read_every_process`, which counted about 10,000 read calls of the daemon for each write
2. `test_job_is_not_refused_for_the_second_lock_of_its_sibling`
3. `test_job_of_a_child_from_the_tick_of_the_open_changes_nothing`
4. `test_job_of_a_detached_locker_with_two_openers_changes_nothing`
5. `test_job_of_a_detached_locker_that_upgrades_the_lock_changes_nothing`
6. `test_process_whose_lock_was_released_by_a_failed_upgrade_is_not_refused`
