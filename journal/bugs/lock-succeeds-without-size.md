# A lock call succeeds without the size, and the position after the append is wrong (open)

Found by an independent core test, model-labelled, on release 0.5.0 with default settings.

Two nodes appended to a log through write-only descriptors, under `flock`. When the lock passed to the second, that node lost its link to the metanode, and the manager was paused for 58 s.
`flock`, `write` and `lseek` all succeeded, but the position was 100 for a record that ended at 1,100. After an outage of 20 s, it was exact.

## Cause, from the code

`LockRequests::acquire_lock` ignores the timeout of `get_attributes`. `synchronize_size` then compares the kernel's size with the equally old recorded one, and succeeds.

## Suggested fix

Repeat the query for a blocking call. Fail a non-blocking one with EIO, which already withdraws the grant. `NodeInstance::set_lock` ignores the error of `refresh_size_after_grant` in the same way.

Test: `test_position_after_a_locked_append_is_exact_after_an_outage` in `tests/system/known_issues/test_known_issues_core.py`, with a short `operation_timeout`.
