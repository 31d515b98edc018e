# Review of the tests that changed after `caab361`

A model-labelled review, independent of the authors, of `git diff --diff-filter=MD caab361 -- tests spec scripts`. No file was deleted, and
nothing in `spec/` or `scripts/` changed. Files that only gained tests are omitted. A verdict comes from reading the diff, unless the row gives a result.
"Restored" means that the review changed the test, and ran it.

| Test | Change | Verdict | Hidden regression, and action |
|---|---|---|---|
| Simulator, lasting faults (`c64cfea`) | The 60 s limit applied to each call, not to each operation. | Weaker; partly restored | Only seeds with a slow disk needed it. After a crash, pause or partition the whole operation has the limit again: 744 seeds of CI pass. Beside a faulty disk, an endless loop of calls that each return is found only if it outlasts the healing. |
| Simulator, `heal` (`c64cfea`) | Cancels processor time that was charged in advance. | Milder fault, same limit | None. The limit counts from the end of the faults, and the overload had outlasted that by 31 s. |
| Guard `expelled_sender`, `RelayedAppendOfARecoveredSenderIsRefused` (`d786ff9`) | The switch was removed, and the request has no lease. | Weaker; restored | None, but no test needed the check. `ConfirmedAppendOfAnExpelledSenderIsRefused` stores "late" without it, while the older test passes. The switch is still absent. |
| Guard `crossing_recall` (`d786ff9`) | The switch was removed, and the check remains. | **Weaker** | None known. `ReplyThatARecallHasOvertakenGrantsNothing` no longer needs the check, by its author's result. A replacement would let a new watcher's recall overtake the reply. |
| Guards `delegation_recall`, `urgent_write`, `request_lease_revocation`, `expelled_request_lease` (`2441df9`) | Removed with their mechanisms. Their tests remain. | As strict | None. `late_change_report` is new. |
| `test_descriptors_of_two_node_ids_stay_coherent`, `test_every_node_id_of_the_only_watcher_...`, `test_execution_and_writing_exclude_each_other`, `test_chown_reaches_the_descriptors_of_its_own_node` | Unchanged, but since `9bf419b` a remote `chmod` gave no second node id. | Weaker; restored | None. Each now also runs with a stopped agent, and asserts the second id. A first attempt removed `CAP_DAC_READ_SEARCH` instead. The first test then got EIO from `sendfile` after `ftruncate`, and the last EPERM from `fchmod`, both also on `caab361`. |
| `CompactionTest.RecoversTheSpaceOfFreedPagesRepeatedly` (`e1089a4`) | Moved to disks of 256 MiB. The original disks lost their bound. | **Weaker**; partly restored | **Yes, a small one.** On the original disks the three rounds leave 1.019, 1.025 and 1.056 times the live data, and the limit was 1.05. Regions are smaller there now. `ReadsWithTheFirstLayoutAfterItsSectorsAreReused` now requires 1.05, and 1.1 after the first round. |
| `CompactionTest.WaitsUntilTheFreesHaveEnded` (`e1089a4`) | Moved to disks of 256 MiB. | As strict | None. On the original disks 4 regions are compacted, but the test frees only the last pages, and its rule is one for each region. |
| `RebuildTest.ManyBlockServersCopyAndTheLeaderDoesNot` (`e1089a4`) | Replaces a disk with at least 12 regions, not disk 0. | **Weaker** | The input was selected to pass. It concerns the parallelism of a small rebuild, not its result. |
| `test_statfs_reports_usable_bytes` (`e1089a4`) | The file may exceed `df` by 1%, and must reach it within one write. | Stricter below, **weaker** above | `df` may now understate the free space. |
| Audit A10, `test_wide_stripes.py`, `ReusesScatteredRows`, `StripeClassTest`, `ExtentStoreTest`, `LoadPlacementTest` (`e1089a4`) | They follow the reserve and the smaller `df`. | As strict or stricter, relative to `df` | The capacity is lower: 992 rows for 1,024, and `df` shows 4.6% less with 4 + 2. That is a recorded cost. |
| `HolePunchingLeavesTheMetadataReserveToRemovals`, `RefusedTrimIsRepeatedAndDelaysNoOtherTrim` (`e1089a4`) | They fill until the margin is used up. | As strict | None. The assertions are the same. |
| `PreallocationTest`, `test_preallocation.py`, `RegionTableTest`, `RegionTableFormatTest` (`e1089a4`) | Exact free space, the new index and the new counters. | Stricter or as strict | None |
| `WriteThatTimesOutBeforeItsReportArrivesHasNoEffect` (`2441df9`) | Accepted any size that does not change later. | **Weaker**; the size is exact again | The write that fails with EIO now takes effect, where it was refused. I14 allows both. The test now requires the size 200. |
| `FrequentStatsAskNoWriter`, `PromptAppendsNeedNoConfirmationAtAnyInterval` (`2441df9`) | The first expects 60 messages for 0. The second is deleted. | **Weaker** | They asserted optimizations that the fix removed. That is a [recorded cost](bugs/late-effect-after-abort.md). |
| `AppendThatIsRetriedAcrossAMetanodeFailoverAppearsOnce`, `AppendKeepsItsExtentsIfItFails...` (`2441df9`) | The link is cut after the commit. | As strict | None. The probes still prove a committed append with a lost reply. |
| `RelayForwardsAnAppendBeforeTheReplyToAnEarlierOne` (`2441df9`) | Sees the second append by its confirmation request. | As strict | None |
| `StatWaitsForAWriteThatHasStalledInTheLog`, `RevokedRequestIsRefusedBeforeItsDeadline`, two renamed tests of leases (`2441df9`) | `base_period` equals the former `writer_recall_interval / 2`. A request ends with its object. | As strict | None |
| `StatWaitsForTheUnreportedWriteOfADeadNode`, `UnreportedWriteOfAnExpelledNode...` (`2441df9`) | The first asserted the bug. The second has one more assertion. | Stricter | None |
| `test_partly_failed_write_stores_a_prefix` (`d34e12b`) | Requires a refusal. Without the offset defect it also accepts the whole write. | Stricter with the defect, **weaker** without | None: the full count with every byte stored is right. But such a kernel need not produce a prefix with `O_DIRECT`. Run only with the defect. |
| `test_read_across_the_end_is_atomic`, `test_truncation_reply.py`, audit B1, `run_differential.py` | Each accepts a subset of its former results. | Stricter | None |
| `test_count_of_a_split_write_whose_node_stops` (`ec743ce`) | After SIGKILL, `count <= size` for `count < size`. | As strict | None. The only new result is the right one, and the contents are still compared. |
| `test_position_after_an_io_uring_append_is_exact` (`ec743ce`) | Expected to fail with the offset defect, with any position. | Weaker; restored | None, since it had asserted the wrong position. Any other wrong position, or a wrong probe, fails again. |
| `test_untraceable_callers.py` (`ec743ce`) | The probe test accepted any wrong position. `RWF_NOAPPEND` was left only in an expected failure. | Weaker; restored | None. The dropped `write_count > 1` had asserted the bug. |
| `PausedMachineTest` (`1ba2886`) | The stale read is an expected failure. | As strict | None. It still requires exactly "old", as at `caab361`. |
| `RegistersInPagesAreLinearizable` (`58b0bf5`) | Seeds 1 to 12 for 1 to 6. | Stricter for linearizability, **weaker** for the coverage probe | None. The former seeds still run. |
| `OpenRefusesNewerFormat`, `test_disk_with_a_newer_format` (`e6c76ec`) | They change both superblocks. | Weaker; restored | None. `OpenRefusesNewerFormatInOnlyTheFirstCopy` covers a valid newer first copy. Without a valid checksum, that copy now counts as corrupt on purpose. |
| `test_seeking_finds_the_unflushed_data_of_other_nodes`, `SeekGivesTheKernelTheWholeSize`, `ReadAheadWithoutAToken...` (`b69e585`) | Holes are whole blocks. | As strict, for a changed promise | Seeks were documented as exact to the byte. |
| `test_attributes_of_a_failed_descriptor_leave_no_false_end_of_file` (`202e01a`) | `futimens` must fail, and the same change follows by path. | Stricter | None |
| `is_stale` (`9323504`) | Uses `listxattr` for a directory. | As strict | None |
| `LinuxRpcTest.ServesOwnAndOtherRuntimes` (`08922cb`) | Creates the payloads first. | As strict | None. The sizes, lanes and timeouts are the same. |
| `test_units.py`, `test_disk_format.py`, format and protocol numbers, test doubles, `i386_call.c` | More assertions and images, and new versions. | Stricter or as strict | None |

## After `7fe4264`

Independent testers of the fixes gave these verdicts by reading, also model-labelled.

| Test | Change | Verdict |
|---|---|---|
| `test_large_packet_loss.py`, `test_fault_zombie.py` (`e45fb90`) | They wait for the expelled node's log line. | The old tests had a race. The assertions are the same. |
| `RefusedTrimIsRepeatedAndDelaysNoOtherTrim` (`b078ca8`) | It causes a refused trim. | The old test was wrong, and the new one is stricter. |
| `RegistersInPagesAreLinearizable` (`9447e87`) | It adds seeds until its rare path has run. | The old test was fragile, not wrong. As strict for linearizability, **weaker** for coverage: one hit in 60 seeds, for 12. Restored: the coverage is checked after the 12 seeds again, of which 2 and 11 now corrupt a live batch. |
| `test_lookup_during_a_rename_ignores_unrelated_mounts` (`d12574d`) | It no longer requires zero mount searches, which the fix needs. | **Weaker.** Another test bounds their number. |
| `test_mapped_file_changes.py`, `test_stalled_write_delays_no_read_of_another_file` | They accepted timeouts of a retained pin. | Weaker; restored in `4f1fd47` |

## Later changes to the weaker tests

A developer went through the rows above that were still weaker.

| Test | Now |
|---|---|
| Guard `crossing_recall` | Restored. Its test requires that the next write sends a report, and fails without the guard. |
| Guard `expelled_sender` | Restored. `ConfirmedAppendOfAnExpelledSenderIsRefused` fails without it. |
| `ManyBlockServersCopyAndTheLeaderDoesNot` | Replaces each of the 12 disks. It requires 4 servers from 12 regions on, and 2 from 9 on. Disk 0 has 10 regions and gets 3, so its former bound cannot hold. A first bound of one server for each region after the eighth was a wrong guess. |
| `test_lookup_during_a_rename_ignores_unrelated_mounts` | Requires no search for 100 renames without a concurrent lookup, at most one for each rename with one, and no retained entry. One run had 88. The former zero [contradicts the fix](bugs/rename-detaches-mounts.md#tests). |
| `test_statfs_reports_usable_bytes`, `RecoversTheSpaceOfFreedPagesRepeatedly` | Unchanged. The former bounds contradict the padding that `df` deducts and the smaller regions, which are [recorded costs](space-ledger.md). |
| `FrequentStatsAskNoWriter`, `PromptAppendsNeedNoConfirmationAtAnyInterval`, `WriteThatTimesOutBeforeItsReportArrivesHasNoEffect` | Unchanged. They asserted mechanisms that were removed. The two that remain assert exact values. |
| `test_partly_failed_write_stores_a_prefix` | Unchanged. Without the offset defect, the kernel decides whether it repeats the request. |

## From 2e09b61 to d46f8c2

An independent review, model-labelled. Changes to existing tests from 2e09b61 to d46f8c2, reviewed by reading. No script changed. Only the simulator seeds were run.

| Commit | Test | Verdict | Reason |
|---|---|---|---|
| 60ae73a | Fault injector of `simulation_with_wide_stripes` | Slightly weaker | The former one could destroy more disks than the parity covers. But the exemption follows the product's own counter, also without an added disk, so a bug that lowers the full stripe's parity disables the fault. To be as strict, require a disk change too. In CI's 24 seeds, the new and the former exemption have equal counts (75 in 2 seeds). `ChoosesTheDocumentedShapes` covers the policy. |
| 324935e, 66e0128 | `ManyBlockServersCopyAndTheLeaderDoesNot` | Stricter than 2e09b61, weaker than 324935e | The former disk still needs 4 servers, and 11 more disks are tested. 66e0128 lowers the bound of 324935e for 10, 11 and over 12 regions. |
| 324935e | `ReplyThatARecallHasOvertakenGrantsNothing` | Stricter | One more assertion. Two guards are restored. |
| c2e9c60 | `test_repair_ends_if_the_rest_of_a_lost_row_is_on_a_stopped_disk` | As strict | Same assertions. It selects the live sectors, and requires a unique disk. |
| 44c2ef3 | `RegistersInPagesAreLinearizable` | Stricter | Seeds 1 to 12 alone must reach the coverage. The existing agent count test is unchanged. |
| 9980b73 | `test_reader_without_links_to_data_only_disks_stalls_no_revoke` | Stricter | Same workload and assertion, one more assertion, and no xfail, as for its two siblings. The join delay holds trivially without expulsions; `DetectionOfAStallDoesNotCountAsStableMembership` covers it. |
| b833e65 | `test_fstat_of_a_removed_inode_fails_with_eio_after_an_expulsion`, `test_removed_directory_has_link_count_zero_on_every_node_that_has_it_open` | As strict | Only the observer of the deletion moves to another node. The former one relied on the bug. |
| b833e65 | `test_lookup_during_a_rename_ignores_unrelated_mounts` | Stricter | Sequential renames and three counter bounds are added. |
| 3de6667 | `test_overwrite_succeeds_after_a_concurrent_extension`, `test_ftruncate_succeeds_after_a_concurrent_extension` | **Weaker** than dc3c844, which added them | 60 iterations for 100. An iteration of 1 s or more is not checked, and no minimum count is required, so both can pass without any check. The size is now read on the local node instead of the remote one. Restore that `stat`, and require a number of checked iterations. |
| 870d9fe | Five `known_issue_seed_*` | As strict | They were skipped on a violation, and each cause has a test. All five seeds pass, so they could stay as ordinary tests. |
| 17a69e3 | `test_ambiguous_append_is_not_stored_in_a_hole` | As strict together | It loses its xfail, but accepts one EINTR. `test_ambiguous_append_succeeds_after_a_remote_extension` keeps that as an xfail. |
| 17a69e3 | `test_append_after_a_remote_truncation_is_not_cut_without_the_agent` | As strict | Two xfail cases and one enforced case, each with two sizes. |
| 12d7b34 | `test_wait_through_a_closed_descriptor_leaves_only_the_lock_of_a_second_wait` | Stricter, except for a timeout | No xfail, three cases and an earlier check. The 2 s limit for the withdrawal became the default timeout. |
| 7b82cec | `test_repair_of_damaged_replicas_names_the_mounted_node` | Stricter, except for a timeout | No xfail, and it checks the exit code and a later repair. The setup differs, and the timeout rose from 30 to 90 s. |
| df1b2d2 | `test_overwrite_succeeds_after_a_remote_rewrite_of_a_closed_file` | Stricter, with another workload | No xfail, 16 writes and three cases. Each has a `stat` before the open, which the former lacked. |
| 97bee10, efbcfe3, 88532cb | `test_rollback_is_reported_after_the_current_replica_has_moved`, `test_job_of_an_exited_locker_changes_nothing`, `test_mount_follows_concurrent_local_and_remote_exchanges` | Stricter | No xfail, and more cases or fewer accepted results. |
| efbcfe3 | `test_orphan_of_a_child_with_a_reused_id_changes_nothing` | As strict together | No xfail, but it now waits for the daemon. `test_orphan_of_a_reused_id_that_exits_during_the_restart_changes_nothing` keeps that race as an xfail. |
| 73f70b6, 523ccfe | `test_daemon_exits_cleanly_during_a_size_correction`, `test_remote_truncation_does_not_inspect_an_opener_for_each_descriptor` | Stricter | One more assertion or case. |
| 7b82cec, 03371e6 | `test_down_spares_a_process_with_a_reused_pid`, `test_repair_merges_replicas_once_the_leases_of_all_nodes_have_ended`, `test_search_for_the_holder_of_an_orphan_is_not_repeated_for_each_lock` | As strict | A new pid file field, and extracted functions. |

The fault injector and the two tests of concurrent extensions were then changed as the review demands. Those tests still skip an iteration that takes 1 s.

## From f515fb9 to 2cf4c8e2

An independent review, model-labelled. Changes to existing tests in that range, and in 8ac1c8c and f515fb9, reviewed by reading. Nothing was run.

| Commit | Test | Verdict | Reason |
|---|---|---|---|
| 8ac1c8c | Tests that use `mount_in_pid_namespace` | **Weaker** | Daemons with the host's `/proc` have no leak check, after one false report. The other ASan checks remain. |
| 8ac1c8c | Fault injector, and the two tests of concurrent extensions | Stricter | The exemption needs an added disk. 100 iterations, at least 10 of them checked, and the remote `stat`. |
| f515fb9 | Every CTest test | **Weaker** timeout | 3,600 s for 1,500 s. It only detects hangs; no limit inside a test changes. |
| ae4c962e | `test_finished_entry_of_an_older_ring_does_not_hide_a_newer_ring` | **Weaker** on older kernels | A new non-strict xfail if the ring's counters are padded. It covers a regression that the fix accepts: EINTR for a valid overwrite. Unchanged on other kernels. |
| 99b5789f | `test_exchanged_mount_point_has_no_temporary_name` | **Weaker** workload | It loses its xfail and gains an assertion, but has 10 exchanges for each directory instead of 50. Restore 50. |
| a02ffe68 | `test_disk_from_before_a_format_damages_nothing` | Stricter, except for timeouts | No xfail, four cases, the refusal, and a clean fsck. But the wait for health has 60 s for 15 s, `operation_timeout` is the default instead of 5 s, and the epoch is raised before the addition of the disk instead of after it. |
| a02ffe68 | `test_manager_from_before_a_format_does_not_restore_its_disk_table` | Stricter, except for a timeout | No xfail, one more assertion, and a clean fsck. The election has 60 s for 20 s. |
| ff75cc60 | `test_json_status_reports_a_write_error_of_standard_output` | Stricter, except for a timeout | No xfail. The command has 60 s for 20 s. |
| 9800a587 | `test_repair_without_a_leader_merges_no_replicas_while_a_node_is_mounted` | Stricter, except for a timeout | No xfail, the refusal and a later merge. The command has 90 s for 30 s, which also lengthens the search for a merge. |
| 9800a587, a1cc4586 | `test_repair_exits_beside_an_outdated_disk_that_is_full_of_live_data`, `test_refused_format_preserves_a_shared_disk_file_below_disk_size` | Stricter | No xfail, and an exact exit code and message, or a second case. |
| f97f022f | Six tests of jobs that moved to `test_fork_records.py` | Stricter where they run | No xfail, and the same scripts and assertions. Their fixture has the default disks and managers, and skips without the process connector. One also skips without `CONFIG_PROC_CHILDREN`. |
| f97f022f | `test_holder_of_a_lost_lock_reads_no_later_version`, `test_process_whose_lock_was_released_by_a_failed_upgrade_is_not_refused` | Stricter | No xfail, and the same steps. The former has the default disks and managers. |
| Several | `test_ambiguous_append_beside_an_unused_queue_is_not_stored_in_a_hole`, `test_disjoint_overwrite_does_not_wait_for_a_paused_node_after_a_remote_extension`, `test_append_beside_a_second_appender_is_not_cut_without_the_agent`, the `O_RDWR` case of `test_append_after_a_remote_truncation_is_not_cut_without_the_agent` | Stricter | Moved without their xfail, with the same steps. The fixtures have another `fuse_request_size`, far above their writes. |
| 0595c390, 79205bef | `test_files_survive_a_start_with_swapped_disks`, `RollbackOfARemovedDiskIsReported` | Stricter | No expected failure. The former has a fifth case. |
| 11e1c2d2 | Tests that use `pause_node_during_split_call` | As strict, with other timing | Realtime priority only during the ptrace steps before the fault. Workload, lease and assertions are unchanged. |
| fbc12ee7 | `PreallocatedWriteWaitsForASlowWidening` | As strict | Seed 1 was the default. Seeds 2 to 6 are a new expected failure. |
| Several | `test_mount_refuses_a_wildcard_listen_address` | Stricter | Five more addresses. |
| Several | `FakeKernel`, and the fixtures of `ConcurrentExchangeTest`, `SwappedDiskTest` and `KernelCacheTest` | As strict | New parameters keep their former values. The fake agent now waits for a pending rename, as the kernel does. |

The 50 exchanges are restored. The four longer timeouts stay: the short ones had only bounded the time that an expected failure takes, and the tests assert no speed.
