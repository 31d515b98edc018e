# SIGTERM released a lock before the write of its holder

**Found by** an independent history test, model-labelled, from reading. A holder's write stalled for 6 s, and its daemon got SIGTERM. After 5 s another node got the lock, wrote and synced. A second later the
first write succeeded, and replaced that data. No call failed. With 1 MiB requests, the same stall made a 4 MiB append return 1 MiB, although all of it was stored.

## Cause

`Session::shut_down` waited 5 s for the requests, and then released all files whether or not they had ended. A release unlocks, and removes the handle that the further requests of a split write need.

## Fix

Files are released only if no request is in progress. Otherwise the node leaves the cluster, and its recovery releases the locks after the fence. Waiting only for the requests of the locked
file would miss a lock that guards another file. The total wait is still 10 s.

**Test:** `test_lock_is_released_only_after_the_stalled_write_of_its_holder`. Its first two versions, with `flock` and three block servers, passed without the fix. The reason was not traced.

The test itself then failed once under TSan. It ended with a second SIGTERM, which reached the daemon after it had removed its handler on the way out. It now only waits for the exit.
