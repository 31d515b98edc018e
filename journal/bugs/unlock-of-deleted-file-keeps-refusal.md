# An unlock from `SEEK_END` of a deleted file did not end the refusal

A lead of an independent test of the lock fixes, model-labelled.

## Symptom and cause

After an expulsion, another node deleted the locked file. The holder unlocked its range from `SEEK_END`, and still got EIO for every change until it closed the descriptor.
`resolve_lock_range` failed to get the size, so the unlock never reached `LockHolderTable`.

## Fix

The unlock of a deleted file uses the last known size. It has no cost.

## A lead that was no bug

A POSIX lock seemed to outlast the close of an older descriptor with another node id. It does not, because the owners are kept by inode:
`test_close_releases_the_posix_lock_of_another_node_id` passes without any change. Only a descriptor that has failed in an expulsion leaves the later locks of its process.
That is intended. A holder may lock the file again before it closes the failed descriptor, and a release at that close would leave it writing without the lock.

## Test

`test_unlock_from_the_end_of_a_deleted_file_ends_the_refusal` in `tests/system/test_lost_locks.py`
