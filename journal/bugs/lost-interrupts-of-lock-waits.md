# Killed processes that waited for a lock never exited after a lapse

Found by independent tests of the core and the clients, model-labelled. Of 384 processes that called `flock` during a lapse and were killed, 128 still existed after 70 s.

Their requests waited for the reopening of the file, before `LockRequests` knew of them. Their interrupts went to a list of 256, with those of all other requests,
and the kernel sends each only once. Until the resumption, no such call reacted to a signal. It also failed with EIO after 55 s, although a blocking call has no timeout.

A SETLKW now has its cancellation event from its dispatch on, and that event ends the wait for the [refresh](../refresh-after-a-lapse.md), which has no timeout.
The list is gone: an INTERRUPT that has overtaken its request gets EAGAIN after 20 ms, and the kernel repeats it. No test forces that order.

Test: `test_killed_lock_waiters_end_before_the_resumption`, whose 300 threads remain on 5e99bc4a.
