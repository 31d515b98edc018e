# `gyrefs status` aborts if it cannot write a large report

Found by an independent test of the fix for output errors, model-labelled. With 6 disks and 3 managers, `gyrefs status CONFIG --json >/dev/full` ends with SIGABRT instead of exit code 1.

## Cause

The report exceeds the buffer of `stdout`, so `fmt::print` throws `std::system_error` before the checked `fflush`.
`print_status` is a coroutine, and `unhandled_exception` of `Task` calls `std::terminate`, so the handler in `main` never runs.
It is not a regression: caab361 aborts too.

## Open

No fix was attempted, for lack of time. Left to try: format the report into a string, and write it with a checked `fwrite`. Other coroutines that print need the same review.

Expected failure: `test_json_status_reports_a_write_error_of_standard_output`.
