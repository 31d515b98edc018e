# A lock call succeeds without the size, and the position after the append is wrong

Found by an independent core test, model-labelled, on release 0.5.0 with default settings.

Two nodes appended to a log through write-only descriptors, under `flock`. When the lock passed to the second, that node lost its link to the metanode, and the manager was paused for 58 s.
`flock`, `write` and `lseek` all succeeded, but the position was 100 for a record that ended at 1,100. After an outage of 20 s, it was exact.

## Cause, from the code

`LockRequests::acquire_lock` ignores the timeout of `get_attributes`. `synchronize_size` then compares the kernel's size with the equally old recorded one, and succeeds.

## Fix

The lock call now fails with that EIO, which withdraws the grant, as it already did if the correction of the kernel's size timed out. Repeating the query would keep the lock from all other nodes meanwhile.
`NodeInstance::set_lock` ignores the error of `refresh_size_after_grant` too. That concerns files that are open for reading, whose sizes are also announced. No failure was shown there, and it is unchanged.

**Cost:** a blocking lock call on a write-only file can give EIO, if the metanode is silent for `operation_timeout` after the grant.

Test: `test_position_after_a_locked_append_is_exact_after_an_outage`, with a short `operation_timeout`.
