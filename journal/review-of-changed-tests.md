# Review of the tests that changed for 0.5.0

A fault test may be replaced only by one as strict, or by a test of the refusal if its set-up is now refused or its contract has changed. This model-labelled
review checks that rule for `git diff -M 529ed9a5 852ef43a -- tests`. The reviewer wrote none of those changes.

It read the diff of every modified file outside `known_issues/`. For that directory and for deleted files, it compared the names of the removed tests with
the authors' lists. Of the new files it read only `test_access_times.py`. A verdict without a run comes from reading.

## Restored

| Test | Finding | Now |
|---|---|---|
| `ClusterRecordThatIsOlderThanAFenceTableIsRestored` | Its zeroed disks are now refused, so it became a test of that refusal. Its author knew no other test of the leader's comparison with `stored_fence_epoch`, which a rollback within one stamp still needs. | It uses such a rollback, and detects the new guard `newer_fence_epoch`. |
| `test_write_after_a_short_entry_gets_a_token_for_its_whole_range` | It was deleted with the pins of io_uring calls, but asserts P2 for a program that is still supported. | Restored with the same workload. It passes. |
| `FullDiskCatchUpTest.TrimsDeadRowsWithoutALeader` | Its new set-up runs disk 2 for 3 s, and nothing checked that no leader frees the space meanwhile. | The fixture asserts that no term starts. It passes. |
| `StatWaitsForAWriteThatHasStalledInTheLog` | Its stall was halved to 4.1 s, although the original one still passes. | The original waits are restored. Both versions detect the guard `writer_recall`. |

## Accepted, with less promised or less covered

| Change | Verdict |
|---|---|
| The cold start of `FullDiskCatchUpTest` and `start_with_outdated_full_disk` | The set-ups were changed after they failed, and the assertions were not. The original start now waits by design, and `DiskThatWasDownDoesNotCompleteAMajorityWithAnOutdatedOne` tests that. This is a real loss of availability: `d6fd493` served with one of three disks absent. |
| The four `known_issue_seed_*` tests | Request leases changed the simulator's schedule, and their author reports that all four now pass. No fix explains that, so these seeds no longer reproduce their three stalls. |
| `test_no_request_of_a_large_entry_is_torn`, `test_io_uring_read_of_many_buffers_across_the_end_shows_one_write`, and the deleted tests of pins | Weaker, as the contract is: each request is atomic, not each call. ext4 and XFS justify that for `O_DIRECT`. Two large buffered writes mix only on GyreFS, and no expected failure shows it. |
| Six passing cases of io_uring overwrites with reused or finished entries | Their programs now get EINTR once. The tests of that refusal replace them. |
| `max_clock_skew` of 1 h in the fault injector, and of 2 h in `SizePublicationTest` | Offsets, seeds and assertions are unchanged. Times now increase only within that skew, so this is the new contract. No random simulation sets a time back; only `FileTimeTest` does. |
| `RandomDamageTest` with wiped disks and mounted nodes | The repair now precedes the nodes' calls, so those seeds no longer check calls between the wipe and the repair. |
| `test_stopping_node_leaves_no_pages_and_no_process[force_unmount]` | It accepts an old page instead of reporting an expected failure. The same kernel limit keeps another expected failure. |
| `test_status_reports_a_wipe_beyond_the_fault_tolerance_until_the_repair` | It no longer checks that a stopped block server learns the acknowledgement from its peers, which `--without` can still require. |

## Accepted

| Change | Reason |
|---|---|
| `MovedRollbackTest` | The old rollback spanned a term, and now ends as `diverged`, which `test_rollback.py` asserts. The new one is within one stamp, asserts that, and keeps every assertion. |
| `CompactsSparseRegionsWithinTheirClass` | One extent for each write was a precondition of the set-up, not a promise. Sizes, the freed pattern and the final assertions are the same. |
| The fixture of `LateEffectTest`, and the 5 s in `UnreportedWriteOfAnExpelledNode...` | Both make the tests reach their mechanisms: a valid lease in the first, and the replay without a lease wait in the second. |
| The tests of aborted calls | The outcome is now unknown until the recovery. The replacements assert that it is whole and final afterwards. |
| Swaps and wipes beyond `f` | They assert the wait, or repair first. The swap tests are stricter: no repair, a clean fsck, and no report of a loss. |
| Tests of untraceable callers, PID namespaces, missing capabilities and lazy unmounts | Those set-ups are refused, and the refusals have tests. |
| Tests of fork records, and of processes that were served beside a lost lock | The whole mount now stops, and the tests assert that for related and unrelated processes. |

Changes that were in no author's list are harmless: three `ConcurrentExchangeTest` cases of callers without a thread id were deleted with their code,
`test_append_with_a_reused_entry_keeps_the_data_of_a_concurrent_rewrite` opens its file in the main thread, and some message patterns follow new texts.
No other relaxed limit, timeout or seed was found.

## Trials with programs

One run each, on local clusters at `852ef43a`.

| Subject | Workload | Result |
|---|---|---|
| File times | One of three nodes is a year ahead, a year behind, or 5 s ahead. 400 rounds of writes, appends, truncations and `utime` from random nodes. | All nodes agree, each round shows a new time, and the first write after the correction has the current time. |
| Access times | `cat`, `md5sum`, `grep`, `execve` and a listing after a remote `utime`; `--noatime`, `tar --atime-preserve` and `rsync --open-noatime` | As documented. An access time from a clock that was ahead stays in the future, because reads only raise it. |
| `st_blocks` | 120 files with random writes, truncations and `fallocate` from two nodes; `tar --sparse` | Each file that looks sparse has a hole, and the extracted files are equal. |
| Racing creations | 12 threads on 6 mounts, 1,500 names, half with `O_EXCL`; six kills of the node that had created the directory | One inode for each name, at most one exclusive winner, and none only if the killed node's call failed. No other error on a surviving node. |
| io_uring | fio on three nodes, interleaved in one growing file, in six configurations, verified from other nodes. Batches of 8 appends or positional writes, also with equal data. | No refusal, short count or wrong byte. |

Two later changes were checked separately by a model that had not made them. `test_unlock_from_the_end_of_a_deleted_file_ends_the_refusal` now expects exactly 0 and then EIO
from its two partial unlocks, which is the new contract, and keeps its assertions of the stop. The three deleted `ConcurrentExchangeTest` cases used callers without a thread id, whose refusal
`test_caller_outside_the_pid_namespace_is_refused` asserts.
