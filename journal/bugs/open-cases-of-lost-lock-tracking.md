# Six bugs in the tracking of lost locks

Found by an independent test of the fix, model-labelled. That fix is 31fbd58, for [missed jobs](jobs-missing-from-fork-search.md) and [the order of lock records](lock-record-out-of-grant-order.md).
The test compared it with two earlier builds, and did not run the released commits. Each bug needs a node that loses its locks.

All six are fixed. The tables have the first analysis, and [Fix](#fix) has what was built.

## Regressions of 31fbd58

The commit is kept, because the old bugs were worse: an interrupted wait downgraded a write lock in about half of the iterations of a race, and several kinds of jobs wrote without their lock.

| Number | Symptom | Cause | Proposed fix |
|---|---|---|---|
| 1 | After the opener's exit, each write of a permitted job took 73 to 1,034 ms instead of 2 to 8 ms, on a loaded machine with 1,100 to 1,600 processes. | `descends_from_exited_opener` also holds for an exited process, so `has_holder_from_before_open` reads every process for each change. | Cache the negative result for each lost lock. |
| 2 | A service detaches without the descriptor before the grant. One of its jobs locks another file, and a second job gets a false EIO. | `collect_grant_times` keeps one time for each process across all locks. | Compute the grant times for each lock. |
| 3 | A child from the 10 ms tick of the open closes the descriptor, starts a job after the grant, and exits. The job overwrites the next holder's data. The older of the two builds failed too, in any tick. | `read_missed_descendants` records such a child only if it has the descriptor. That replaced a false EIO with a missed refusal. | Record the child and accept the false EIO, or store the last allocated process id at the open to order the two. |

## Cases that 31fbd58 did not fix

| Number | Symptom | Cause | Proposed fix |
|---|---|---|---|
| 4 | A detached process locks a file whose opener has exited, and then a file of the shell. Its job overwrites the next holder's data. | The first lock links the chain to its exited opener, which has no record. The second keeps those records, so the chain never reaches the shell. | Link the unrecorded end of the chain to the second opener. |
| 5 | A detached process upgrades the shell's shared lock and closes its descriptor. Its job overwrites the next holder's data. | `add_holder` keeps only the first locker of a description. | Record each locker. |
| 6 | `LOCK_SH` overlaps a failing upgrade on one description while the managers are paused. No lock is left, but the process gets EIO after an expulsion (4 and 5 of 64 clients, 10 in an earlier build). | `LockClient::set_lock` removes the old `flock` lock without `handle_change`, so the record keeps the shared grant. | Report that removal, so that it also lowers the pending grants. |

## Fix

The daemon now evaluates each lock separately, from all processes that are known to have had its description (`LockAncestry`).

| Number | Fix |
|---|---|
| 1 | A search that finds no holder from before the open is not repeated for 5 s. It also skips the daemon, which has copies of the descriptors that it inspects. |
| 2 | Each ancestor has a list of the locks on which the caller relies, in place of two times for all locks. |
| 3 | Each close sends a FLUSH with its thread, so an open file remembers its first 64 closers. A child from the tick of the open counts if it has the descriptor or has closed it. With more closers, each such child counts. |
| 4 | If the records of a locker end at an exited process, that process stands for the opener. The old rule did this only for the opener's own id. No record is changed. |
| 5 | Each locker gets a slot in the file of the holders, up to 16 beside the first. The layout is unchanged. |
| 6 | `FileLock::handle_removal` reports the removal, which lowers the owner's locks and its pending grants. |

The FLUSH also fixes most of [the unrecorded orphan](job-of-exited-locker-writes.md#left): a process that closes a locked description, and whose records do not lead to the opener, counts as a locker.

| Other option | Verdict |
|---|---|
| The last allocated process id at the open, for 3 | Not built. It adds a read of `/proc` to every open. |
| Search `/proc` from the FLUSH | Rejected by reading: `execve` closes descriptors under `exec_update_lock`, for which `/proc/PID/stat` waits. |
| Add a fork record from the closer's origin to the opener | Rejected by reading: the record would hide that process from later searches, and from the rule for a gap. |
| Keep simply the latest 16 lockers | Built. 40 later `flock` commands of the shell displaced the detached locker, and its job wrote. A locker now replaces an exited sibling. |

## Cost

A further locker costs one `pwrite`. The close of a locked description from before the recording, by another thread than its opener, costs a `recv` and a walk of the records.
A daemon that may not trace such a closer refuses it until it exits or the lock ends. More than 16 further lockers that are alive, or have different parents, displace the oldest.

## Tests

Each failed without the fix. Test 6 is in `tests/system/test_lock_owners.py`, and the others are in `test_fork_records.py`, with `test_job_of_a_detached_locker_changes_nothing_after_many_later_locks`.

1. `test_writes_of_a_permitted_job_do_not_read_every_process`, which counted about 10,000 read calls of the daemon for each write
2. `test_job_is_not_refused_for_the_second_lock_of_its_sibling`
3. `test_job_of_a_child_from_the_tick_of_the_open_changes_nothing`
4. `test_job_of_a_detached_locker_with_two_openers_changes_nothing`
5. `test_job_of_a_detached_locker_that_upgrades_the_lock_changes_nothing`
6. `test_process_whose_lock_was_released_by_a_failed_upgrade_is_not_refused`
