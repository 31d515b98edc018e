# A reader without links to the block servers blocks remote writers

An independent partition test, model-labelled, found it in 4 of 4 runs, and in caab361 too. No data was wrong.

A node only reads two files that another overwrites, and loses its links to 3 or all of 6 block servers. Calls of the healthy nodes on those ranges then give EIO after 55 s: all 16 in a partition of 233 s.
Nobody is expelled, and `status` reports a healthy cluster.

## Cause, from reading the code

1. `FileReader::read` pins the data token from its second attempt on, and `ExtentReader::read_sectors` retries unreachable disks without a limit, also after the timeout of the call.
2. `NodeInstance::watch_for_isolation` sees only metadata quorum operations, and this node has none.
3. `kStillWaiting` resets the 20 s of `TokenService::check_stalled_holders`, and `is_waiting_for_others` accepts any remote wait of the node. A second read of each file waits behind the blocked write, so each file resets the check of the other.

Without the second reads, the node is expelled and the writes succeed after 22 s, which isolates the third cause.

## Fix

The pin only lets a read finish beside continuous overwrites, so it can end at any time. `ExtentReader` now signals an attempt that lacks shards. `FileReader` then releases the pin, and takes none for its next attempt.
Such an attempt does not count toward the limit of 100, so the loop checks the deadline of the call. In the original case, nobody is expelled, the healthy nodes do not wait, and the reads finish after the partition.

| Rejected without a trial | Reason |
|---|---|
| A timeout for the pin | A reader with a slow link would starve beside a fast writer. A timeout that doubles would reach the 20 s of a stalled revoke. |
| `kStillWaiting` only if the holder of the pin waits | A dependency that this misses expels a healthy node, and the writer would still stall for 22 s. So the third cause is unchanged. |

Cost: a partition that begins during a pinned attempt delays a writer for 3.2 s. The signal is for the whole node, so while many reads wait for disks, the read of another, continuously overwritten range [can time out](stalled-reads-starve-another-read.md).

Tests: `test_reader_without_disk_links_fails_no_remote_write`, and `ReadThatWaitsForDisksDelaysNoWriter`, whose write took 22 s without the fix.
