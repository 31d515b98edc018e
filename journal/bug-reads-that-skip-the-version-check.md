# Two kinds of reads under a lost lock skipped the version check

Found by an independent test of locks, model-labelled. Both returned the next holder's data without an error.

## Symptoms and causes

1. A process had a POSIX lock on a data file, and ran `head` before an expulsion and `tail` after it. `verify_read_version` left each POSIX lock on the file to `verify_reader`, which covers only the locker's process.
2. A process locked a descriptor of a lazily unmounted daemon, which then died. Its reads on the new mount succeeded until some process made a change, because only `verify_caller` adopted such holders.

## Fixes and cost

1. `verify_read_version` omits the lock only for its locker. A child without a lock of its own is refused until the holder closes the failed descriptor, even if the holder has locked the file again.
2. `needs_version_check` adopts the holders too. That costs one system call for each `read` while a predecessor runs.

No other fix was tried.

## Tests

`test_child_of_a_posix_lock_holder_reads_no_later_version_of_the_locked_file` in `tests/system/test_lost_locks.py`, and
`test_later_holder_of_a_lazily_unmounted_daemon_reads_no_later_version_after_its_death` in `tests/system/test_hidden_lock_holders.py`.
