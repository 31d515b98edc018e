# After ESTALE, a removed file counts toward its quota for 2 s (open)

Found in release 0.5.0 by an independent test of the features, model-labelled.

A thread got ESTALE from `fstat` in a deleted snapshot, and then removed a file that nobody had open. Writes to the empty project gave EDQUOT for 2.0 s.

## Cause

This is from reading the code. After `CallRetry::record_stale_reply`, the thread's next lookups open their files for `kRetentionDuration`, also the lookup of an `unlink`. `Cleaner::run_now` cannot delete such a file. By reading, a full file system gives ENOSPC in the same way.

## Suggested fix

No fix was tried. Release the retained handle at the thread's next request, or when a poll or a reclamation asks for it.

## Test

`test_file_that_is_removed_after_estale_frees_its_quota` is an expected failure.
