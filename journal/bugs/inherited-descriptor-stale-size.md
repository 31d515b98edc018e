# An inherited write-only descriptor still used a stale size

Found by an independent test of [the first fix](write-only-stale-size.md), model-labelled.

## Symptom

- A 32-bit child and another node both held an exclusive lock at `SEEK_END`. An untraceable child did the same.
- `(ulimit -f 1; program) >>log` had an append cut, and got SIGXFSZ, after another node had emptied the log.

## Cause

The daemon decided at the open whether to watch the size. The process that uses a descriptor need not be the one that has opened it.

## Fix

- The daemon reads the `struct flock` and `struct flock64` of a 32-bit caller, and computes the range itself.
- `watch_file_size` starts to watch later, until the file's release. The first append of a thread with an `RLIMIT_FSIZE` calls it.
- So does the first lock on a range by a caller that cannot be inspected. If the cached size was stale, that one call fails with ENOLCK, because its `l_whence` is unknown.
  A lock on the whole file covers every range, and never fails for this reason. EINTR would not restart the call: `fuse_setlk` turns it into ERESTARTSYS, which
  reaches an application that has no pending signal.

The watch for `RLIMIT_FSIZE` [was undone](limited-appender-killed-by-marker.md), with its cost and its test.

## Cost

One `prlimit` call for each append to a file without readers. Such a writer or locker then gets the announcements that a reader gets. An untraceable child can get one
ENOLCK for a `SEEK_SET` range too.

## Test

`test_untraceable_child_gets_no_lock_at_a_stale_end` in `tests/system/test_write_only_sizes.py`, and
`test_lock_through_an_inherited_descriptor_uses_the_true_end` in `test_i386_callers.py`.
