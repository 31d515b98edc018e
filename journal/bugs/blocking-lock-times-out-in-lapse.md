# A blocking lock call that begins during a lapse fails with EIO after 55 s

Found by an independent core test, model-labelled, on release 0.5.0 with default settings.

Two of three nodes lost their links to the block servers for about 73 s. They lapsed, and resumed afterwards. A `flock` call that began just after the lapse failed with EIO after 55.0 s.
One that began before it got the lock after 73.5 s. The manual says that blocking lock calls wait without limit.

## Cause, from the code

`FileReopener::run_request` waits for the reopening of a readable file with the deadline of an ordinary call. Only `LockRequests::acquire_lock`, which follows, lifts that deadline.

## Fix

The [refresh after a lapse](../refresh-after-a-lapse.md) removed that wait: a blocking lock call now waits for the refresh only after its grant.

Test: `test_blocking_lock_call_outlasts_a_slow_resumption`, with a short `operation_timeout`.
