# A page READ behind an invalidation had no timeout

Found by an independent history check, model-labelled.

One node had mapped the last page of a log, and another appended. On a machine with a load average of 180, the splice barrier took seconds. With an `operation_timeout` of 1 s, `open` on the first node took up to 9.6 s.

`PageCacheTracker::read_pages` waited for the end of the invalidation, and only the read that follows has a deadline. The page stayed locked, and `open` and direct writes wait for it in the kernel.

Such a READ now fails with EIO once the invalidation has lasted for `operation_timeout`. A timeout for each READ would double the limit, because the kernel repeats a failed one.
Each READ still waits for 500 ms, so that an invalidation that a pause of the daemon has interrupted can end. The cost is SIGBUS for a mapping where the access would have exceeded the timeout.

`PageCacheTrackerTest.ReadsBehindAStalledBarrierFailAtTheOperationTimeout` fails without the fix.

By reading, the wait for a raise of the size in `read_checked_pages` has no deadline either. That was not reproduced.
