# A late lease killed every appender with a file size limit

Found by an independent test of the size fixes, model-labelled. No released version has it for a write-only file.

## Symptom

`(ulimit -f 1048576; job) >>log` died of SIGXFSZ, with a log of a few hundred bytes, when its daemon was paused for 3.3 s or the only manager was restarted.

## Cause

[Two](write-only-stale-size.md) [fixes](inherited-descriptor-stale-size.md) made a writer with an `RLIMIT_FSIZE` watch the size like a reader. The supervisor raises the cached size of
a watched file to the marker at the end of the lease. `generic_write_checks` compares that size with the limit before any request.

## Fix

Both watches are undone. The bug that they fixed is the lesser one: it needs a remote truncation of a file that is within one record of its limit.

## Open

- That append is cut again, or gets SIGXFSZ: `test_first_append_after_a_remote_truncation_is_not_cut` and `test_later_append_after_a_remote_truncation_is_not_cut`.
  A fix is left to try: a watcher that gets announcements, but no marker. Leaving it out of the supervisor's list is not enough, since a stalled change on another node
  sets a marker too, and the lock ranges trust a watcher's size. There was no time to build and test that. [A notice of each truncation](append-cut-after-remote-truncation.md) fixed it later.
- As in earlier versions, the appender is still killed if the file is open for reading on its node, or the daemon cannot trace its opener:
  `test_append_under_a_file_size_limit_survives_a_late_lease_beside_a_reader`. The marker protects that reader's copies from a false end of file.

## Test

`test_append_under_a_file_size_limit_survives_a_late_lease` in `tests/system/test_write_only_sizes.py`. The three tests of the undone watches were replaced by the two expected failures above.
