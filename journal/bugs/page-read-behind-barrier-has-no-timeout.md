# A page READ behind an invalidation had no timeout

Found by an independent history check, model-labelled.

One node had mapped the last page of a log, and another appended. On a machine with a load average of 180, the splice barrier took seconds. With an `operation_timeout` of 1 s, `open` on the first node took up to 9.6 s.

`PageCacheTracker::read_pages` waited for the end of the invalidation, and only the read that follows has a deadline. The page stayed locked, and `open` and direct writes wait for it in the kernel.

Such a READ now fails with EIO once the invalidation has lasted for `operation_timeout`. A timeout for each READ would double the limit, because the kernel repeats a failed one.
Each READ still waits for 500 ms, so that an invalidation that a pause of the daemon has interrupted can end. The cost is SIGBUS for a mapping where the access would have exceeded the timeout.

`PageCacheTrackerTest.ReadsBehindAStalledBarrierFailAtTheOperationTimeout` fails without the fix.

## The wait for a raise

After a truncation and an extension, `read_checked_pages` waits for the raise above the obsolete size, and that raise waits for the barrier. A READ of an earlier page
overlaps no invalidation, so the timeout above did not apply. This was reproduced only with a model of the kernel, where the READ was still pending after twice `operation_timeout`.

`read_pages` now fails a running READ `operation_timeout` after its arrival, whatever it waits for. The cost is again SIGBUS for a mapping. That time does not include the earlier stalls of the same call.
`KernelCacheTest.PageReadBehindAStalledRaiseEndsAtTheOperationTimeout` was the expected failure, and now passes.

## Open

No fix was tried.

**The timeout kills an unrelated program.** An independent test of the kernel adapter, model-labelled, found this regression of the fix: 2 of 2 runs, and 0 of 2 before it. A daemon without `CAP_SYS_PTRACE` cannot tell
whether a runnable thread is in `splice`. So a `SCHED_IDLE` process on a busy processor stalls the barrier of a remote append merely by having the file open. The invalidation has dropped the whole last page,
so a fault of any process on an unchanged byte of it sends a READ, which now fails. Before the fix, that fault waited and succeeded. A READ has no error that makes a page fault wait again.
The runs had an `operation_timeout` of 2 s, and the default of 55 s was not run.
`test_mapping_outlasts_a_remote_append_beside_a_starved_process` is the expected failure, and failed in 6 of 6 runs.
