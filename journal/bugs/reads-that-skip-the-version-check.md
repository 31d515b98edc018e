# Two kinds of reads under a lost lock skipped the version check

Found by an independent test of locks, model-labelled. Both returned the next holder's data without an error.

## Symptoms and causes

1. A process had a POSIX lock on a data file, and ran `head` before an expulsion and `tail` after it. `verify_read_version` left each POSIX lock on the file to `verify_reader`, which covers only the locker's process.
2. A process locked a descriptor of a lazily unmounted daemon, which then died. Its reads on the new mount succeeded until some process made a change, because only `verify_caller` adopted such holders.

## Fixes and cost

1. `verify_read_version` omits the lock only for its locker. A child without a lock of its own is refused until the holder closes the failed descriptor, except while the file has a valid `fcntl` lock.
2. `needs_version_check` adopts the holders too. That costs one system call for each `read` while a predecessor runs.

No other fix was tried.

## Tests

`test_child_of_a_posix_lock_holder_reads_no_later_version_of_the_locked_file` in `tests/system/test_lost_locks.py`, and
`test_later_holder_of_a_lazily_unmounted_daemon_reads_no_later_version_after_its_death` in `tests/system/test_hidden_lock_holders.py`.

## A report that was no bug

An independent test of the first fix, model-labelled, reported EIO for a child under the holder's new, valid POSIX lock. Its holder had opened and closed the file once more, which released that lock.
Without that close, the child read the file in 4 of 4 runs. After the release, the holder itself gets EIO too, as documented.

## Open

That check, model-labelled, showed why the child succeeds: `needs_version_check` skips a file for which `may_have_locks` is true, and that holds for every descriptor while any process of the node has a valid `fcntl` lock on the inode.
So the holder of a lost lock reads the next holder's version without an error while an unrelated process has such a lock. Just before that lock, the same read gives EIO.

It is no regression: before the version check, every such read succeeded. No fix was tried. One to try is to skip the check only for a lock of the reader, its ancestors or its descriptor.
`test_holder_of_a_lost_lock_reads_no_later_version_beside_a_lock_of_another_process` is the expected failure.
