# A lazily unmounted daemon removed the fork records of its successor

Suspected by an independent test of locks, model-labelled, and then reproduced.

## Symptom and cause

A daemon that had recorded forks outlived `umount -l` and a new mount on the same path. At its exit, it unlinked the record file, which was its successor's by then.
After the next restart, an orphan of a lock holder had no record, and wrote without the lock.

## Fix

A daemon unlinks the file only if its inode is the one that it has written. It writes the file again at the next fork or at its exit if the path is missing, because the other daemon may have replaced it first.
The cost is one `access` call for each batch of fork events.

## Left

An old daemon that still has locks can replace the file and then be stopped. The file lacks the later forks until the successor's next compaction. No fix was tried.
`test_orphan_changes_nothing_after_a_restart_beside_a_stopped_lazily_unmounted_daemon` is the expected failure. The orphan wrote in 6 of 8 runs, and in 0 of 4 without the stop.

## Test

`test_exit_of_a_lazily_unmounted_daemon_leaves_the_records_of_its_successor` in `tests/system/test_fork_records.py`
