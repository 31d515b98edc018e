# A full disk could not catch up

Found by an independent storage test, model-labelled, in two forms. In both, a disk was full of file data when it stopped, and 9 MiB of metadata was
created meanwhile, which is more than its log holds.

| Form | How it showed | Cause |
|---|---|---|
| The files were deleted, and the cluster was started without another disk | No leader within 120 s | The catch-up needed sectors, only a leader trims rows, and its election needed the catch-up. |
| The disk is smaller than the others, and its data is live | `catching_up` for good with 38% of the file system free; the next outage stopped the cluster | The quota gets only available sectors, and nothing made any. |

By reading there is a third cycle: a catch-up raises its own quota only at 61 units, so it can end with a log above the 58 units at which the leader's
replay gets no reservation, and the leader grants quota only after that replay.

## Fix

While no leader asks for its quota, a block server with a full log raises the quota itself, and trims the rows that have no live byte in the union of the
replicas. A leader moves live data off a disk whose log is fuller than calls can make it.

| Option | Verdict |
|---|---|
| Apply the stored pending trims | Unsafe: the target of a move in progress has one too, and only the leader's memory suspends it. |
| Trim rows without a live byte | Chosen. Death is final, and the shard list is taken before the table is read, so no region is too new for it. |
| Keep counting the last known free space of a disk that is down | Gives ENOSPC in an empty file system for as long as a formerly full disk is away, and a new node does not know the figure. |
| Drop live shards, and rebuild them later | Lowers the redundancy of stored data, exactly when another disk is down. |
| Move shards, or copy regions to a narrower stripe | Chosen. It is the move that a drain uses. |

The first attempt freed only the ends of shards: a trim that splits a run enlarges its entry, which the full log refused. These trims now may use all of it.

## Cost

The leader makes one call every 5 s to each disk with less than 1/16 available. A narrowed region takes more space until it is widened again. A quota that
a server raises without a leader can take sectors that were withheld for preallocations, at most a quarter of its log.

## Tests

`FullDiskCatchUpTest` in `space_test`.

## A later attempt at the remainder

A disk that was full of live data still could not catch up while the election needed it, because a move needs a leader.
A cluster of format 1 has the same cycle. `d6dd66b` filled six disks with file data until ENOSPC, and then with attributes until it stalled. The current version did not
mount it within 120 s. Three disks that were filled in the same way mounted.

A trial build let a catch-up skip the entries that do not fit. That is unsafe after a rollback, but it bounds what any partial catch-up can gain without reserving log space.

| Case | Result |
|---|---|
| The outdated disk that is full of live data | The manager got its votes, but lost its lease every 2 s and never began to serve. |
| Format 1 | A leader was elected, but it never finished the replay of the dead node, and nothing mounted within 120 s. |

By reading, a read must store its result on a majority, so the missing entries need the space anyway. The only other space holds live shards. With `f` groups down, dropping one
makes its rows unreadable. The format 1 cluster could give up parity sectors while all disks are up, which lowers the redundancy of stored data, and was not tried.

Format 1 was [fixed later](full-format-1-cluster.md).

## The start with deferred blocks

The trial had filled the log before it skipped entries. A catch-up now [defers](restart-during-full-upgrade.md) object blocks from 53 units on, which leaves 8
units for the leader. With 3,000 missed files, the cluster mounted, and returned the large file and the listing. After the deletion of that file, it returned all
3,000. Test: `test_cluster_starts_with_an_outdated_disk_that_is_full_of_live_data`.

Without the deletion, reads stalled after about 900 and 1,050 files in two runs, and finished when the third disk started. No fix for that keeps the other promises:

| Option | Verdict |
|---|---|
| Answer from memory, or from the peer alone | The block may be a write in doubt that only the peer has. A later majority without the peer would return the older value. |
| Store only the version | That majority would then stall or lose a value that was read, with only `f` groups down. |
| Drop live shards | With `f` groups down, their rows become unreadable. |

Test, expected to fail: `test_outdated_disk_that_is_full_of_live_data_serves_all_missed_files`.
