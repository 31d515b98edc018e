## Fix

We first planned to let a page READ continue only a failed one. But a cached `read` and a write from a mapping also send several page READs, and would then have had no limit.
So a page READ that would inherit a stall now inspects its thread. Outside a system call it is a page fault, which continues only a failed READ. A changed count of finished reads also ends the call,
so a loop of cached `read` calls inherits no stall either.
Finished writes are not counted, so a loop of writes from a mapping to another file system still inherits a stall. An independent test, model-labelled, showed that in 2 of 2 runs.

**Cost:** one inspection for each page READ from a thread's stall until the end of that call. It reads only `/proc`, in the queue that never waits for a page.

## Test

`test_page_fault_after_an_earlier_stall_has_its_own_timeout` fails with the binary of `3aeb5b30`. `CallTimerTest.PageReadsShareATimeoutOnlyWithinOneCallOrAfterAFailure` has the rule.
