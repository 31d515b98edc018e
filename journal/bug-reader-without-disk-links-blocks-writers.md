# A reader without links to the block servers blocks remote writers

Open. An independent partition test, model-labelled, found it in 4 of 4 runs, and in caab361 too. No data was wrong.

A node only reads two files that another overwrites, and loses its links to 3 or all of 6 block servers. Calls of the healthy nodes on those ranges then give EIO after 55 s: all 16 in a partition of 233 s.
Nobody is expelled, and `status` reports a healthy cluster.

## Cause, from reading the code

1. `FileReader::read` pins the data token from its second attempt on, and `ExtentReader::read_sectors` retries unreachable disks without a limit, also after the timeout of the call.
2. `NodeInstance::watch_for_isolation` sees only metadata quorum operations, and this node has none.
3. `kStillWaiting` resets the 20 s of `TokenService::check_stalled_holders`, and `is_waiting_for_others` accepts any remote wait of the node. A second read of each file waits behind the blocked write, so each file resets the check of the other.

Without the second reads, the node is expelled and the writes succeed after 22 s, which isolates the third cause.

## Fix left to try

No fix was attempted, for lack of time. End a pinned read attempt when its disks are unreachable, and release the pin before the retry. A read beside continuous overwrites must still finish.
Alternatively, answer `kStillWaiting` only if the operation that holds the pin waits for another node. A dependency that this misses would expel a healthy node.

The expected failure is `test_reader_without_disk_links_fails_no_remote_write`.
