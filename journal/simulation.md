# The whole-cluster simulation

## Problem

Each module has its own simulated fault test, but the promises are about the whole: a write, a revoke, a handoff and a
replay that meet. The question was which oracle can judge concurrent operations, some of them in doubt.

## Oracle

| Option | Verdict |
|---|---|
| One operation at a time against a model | Simple, but reaches no race |
| Rules per promise on timestamps, as `gyrefs bench check` has | Cheap and scales, but each rule is a chance to forget a case |
| A linearizability search against a sequential model | Chosen. Files are arrays of cells with unique values; a namespace is a small map. An operation in doubt may take effect until its incarnation is recovered. |

The search was exponential where concurrent writes overlapped and nobody read the result: 7 of 400 fault-free seeds ran
for over 15 s. Two prunings fixed those: values that no read ever returns are merged into one, and a value that a later
read returns cannot have been overwritten. A limit of 4,096 configurations catches the rest, and is counted as
`incomplete_check_count`.

A size is not exactly linearizable. The metanode lists the writers once, so it can report the end of one write while a
later and longer one has already returned. The size is then between the true sizes at the start and at the end of the
call, and never goes backwards, which is what the model checks.

## What it found

The first 3,400 seeds with transient faults found no wrong answer, and one stall: a full file system with a lost disk
deferred ENOSPC forever. That looked too good, so 26 guards were disabled in turn; 12 were detected within 150 seeds.

The gap was liveness. Every fault healed after at most 30 s, so nothing had to work *around* a fault. A mode in which one
process stays dead, paused or partitioned failed 47 of 24,000 seeds, for four reasons:

| Stall | Fix |
|---|---|
| A leader that kept its votes but lost most nodes, or more than `f` block servers, stayed in office and expelled everybody | It steps down |
| A node without disks was expelled, rejoined within 2 ms, took the same tokens, and blocked the others again | A second expulsion within 60 s delays the rejoin by 20 s |
| A call to a deposed leader never ended, because its keepalives were still answered | The call ends when the view names another leader |
| A node waited forever for free space behind a broken link | ENOSPC after four lease periods |

A wrong turn: a node that had lost its link to any manager was first exempted from the progress check. An independent
review showed that this hid a defect, since a broken link to a follower expelled the healthy node again and again. The tie
now goes against the follower, and only a node that has lost the leader is exempt.

## What it cannot reach

Writes are at most 512 KiB and histories are short. Every defect that involved a full metadata area, the kernel's inode
lock, or a long directory listing was found on real mounts, by `tests/audit` and by review.

## 100,000 seeds

The first run of 100,000 seeds had one failure, a false leak: fsck began while the leader was moving replayed inline data to
an extent. It now waits for that. Two more runs, each with new seeds, had none. These are the counts of the last, which had
37 million operations. The probes of the FUSE adapter, `probe_disk_hung` and `probe_metadata_area_full` never ran.

| Path | Runs | Seeds |
|---|---|---|
| `abandoned_append` | 1,988 | 1,757 |
| `batch_for_deleted_inode` | 816,054 | 35,775 |
| `boot_number_forgotten` | 44,327 | 15,954 |
| `catch_up_by_timeout` | 90,092 | 10,376 |
| `cluster_record_outbid` | 637 | 632 |
| `complete_view_sent` | 60,020 | 14,817 |
| `disk_added` | 95,318 | 20,289 |
| `disk_address_changed` | 67,032 | 19,414 |
| `disk_down` | 164,552 | 49,800 |
| `disk_removed` | 52,760 | 15,841 |
| `disk_replaced` | 58,872 | 33,429 |
| `duplicate_append` | 2,725 | 2,423 |
| `duplicate_directory_change` | 7,587 | 6,134 |
| `duplicate_write_record` | 392,502 | 71,386 |
| `expel_stalled_member` | 2,489 | 1,277 |
| `expel_unreachable_member` | 4,727 | 2,545 |
| `fence_waited_for_write` | 10 | 8 |
| `flush_without_space` | 5,980 | 3,200 |
| `garbage_overflow` | 13,840 | 6,774 |
| `leader_isolated` | 5,487 | 5,205 |
| `leader_replaced` | 40,810 | 32,057 |
| `leader_role_regained` | 11,130 | 10,022 |
| `log_anchors_lost` | 4 | 4 |
| `log_batch_invalid` | 5,861 | 1,478 |
| `log_incomplete_record_dropped` | 406 | 313 |
| `log_resealed` | 552,496 | 100,000 |
| `metadata_entry_corrupt` | 166 | 154 |
| `metadata_log_corrupt` | 1,072 | 1,022 |
| `metanode_call_in_doubt` | 7,020,401 | 55,280 |
| `read_of_freed_extent` | 471 | 386 |
| `rejoin_delayed` | 3,500 | 1,874 |
| `replay_change_applied` | 2,179,199 | 96,140 |
| `replay_change_skipped` | 21,174 | 3,270 |
| `replay_removal` | 52,560 | 24,917 |
| `replayed_coalesced_record` | 41,171 | 17,876 |
| `replayed_write_batch` | 314,257 | 79,630 |
| `rollback_detected` | 5,438 | 2,068 |
| `rpc_fenced_caller` | 40,471 | 11,283 |
| `rpc_peer_timeout` | 1,846,888 | 58,387 |
| `rpc_superseded_frame` | 31,822 | 14,228 |
| `rpc_superseded_hello` | 34 | 34 |
| `size_round_repeated` | 10,317 | 6,907 |
| `size_waits_for_recovery` | 40,274 | 10,637 |
| `space_dead_owner_region_released` | 102,672 | 37,780 |
| `space_enospc_deferred` | 18,811 | 817 |
| `space_invalid_sector_read` | 2,099 | 327 |
| `space_quarantine_ended` | 179,749 | 46,768 |
| `space_read_degraded` | 420,552 | 22,761 |
| `space_read_hedged` | 144,727 | 15,394 |
| `space_read_retried` | 214,794 | 6,029 |
| `space_reclamation` | 45,101 | 2,571 |
| `space_repair_write_failed` | 2,207 | 845 |
| `space_reserve_repeated` | 2,952 | 2,165 |
| `space_sectors_rebuilt` | 91,818 | 11,204 |
| `space_shard_moved` | 66,757 | 11,278 |
| `space_shard_verified` | 382,839 | 35,396 |
| `space_slow_disk_avoided` | 14,071 | 6,203 |
| `space_write_retried` | 204,165 | 51,012 |
| `superblock_restored` | 37 | 37 |
| `superseded_acknowledgement` | 4,680 | 1,318 |
| `token_batch_retry` | 23,498,943 | 69,424 |
| `token_holder_stalled` | 5,821 | 698 |
| `token_of_dead_holder_released` | 3,298,848 | 100,000 |
| `token_rebuild_waits_for_recovery` | 3,294,258 | 40,842 |
| `token_release_crosses_grant` | 65,189 | 29,981 |
| `token_shard_rebuild` | 4,388,166 | 100,000 |
| `write_batches_split` | 402 | 342 |
