# After ESTALE, a removed file counted toward its quota for 2 s

Found in release 0.5.0 by an independent test of the features, model-labelled.

A thread got ESTALE from `fstat` in a deleted snapshot, and then removed a file that nobody had open. Writes to the empty project gave EDQUOT for 2.0 s.

## Cause

After `CallRetry::record_stale_reply`, the thread's next lookups open their files for `kRetentionDuration`, also the lookup of an `unlink`. `Cleaner::run_now` cannot delete such a file. By reading, a full file system gives ENOSPC in the same way.

## Fix

The thread's next UNLINK, RENAME or FLUSH ends the retention, because no OPEN of those lookups can follow. Its next request of any kind would be too early: the permission checks lie between the LOOKUP and the OPEN.
A release at each poll was rejected, because the retry of an `open` near a quota limit could then fail with ESTALE.

**Cost:** none.

## Test

`test_file_that_is_removed_after_estale_frees_its_quota` was an expected failure, and passes.

## What remains

If the thread only calls `stat` after its ESTALE, and another thread removes that file, it still counts for up to 2 s. The kernel does not report the end of a call.
`test_file_that_another_thread_removes_after_estale_frees_its_quota` is the expected failure.
