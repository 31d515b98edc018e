# `gyrefs status` aborts if it cannot write a large report

Found by an independent test of the fix for output errors, model-labelled. With 6 disks and 3 managers, `gyrefs status CONFIG --json >/dev/full` ends with SIGABRT instead of exit code 1.

## Cause

The report exceeds the buffer of `stdout`, so `fmt::print` throws `std::system_error` before the checked `fflush`.
`print_status` is a coroutine, and `unhandled_exception` of `Task` calls `std::terminate`, so the handler in `main` never runs.
It is not a regression: caab361 aborts too.

## Fix

The review of the other coroutines found the same abort in `waiters`, `disk`, `fsck` and `acknowledge-metadata-loss` (by reading), and in the progress messages of `scrub` and `node expel`
on standard error. `bench`, `format` and `cluster` print outside of coroutines, where `main` reports the exception. We first assumed that `inspect` aborts too, but it uses no coroutine.

The administrative commands now print with `print_output` and `print_diagnostic`, which do not throw. `flush_output` returns the error of any earlier write to `stdout`, because glibc
discards the buffer after a failure, so that a later `fflush` succeeds. A failed progress message does not stop its operation. The fix has no cost.

Tests: `test_json_status_reports_a_write_error_of_standard_output` and `test_commands_succeed_if_their_progress_cannot_be_written`. Both see SIGABRT without the fix.
