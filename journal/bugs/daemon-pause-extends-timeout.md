# Open: the pause of a daemon does not count toward the timeout

**Found by** an independent check of recorded calls, model-labelled. A `pwrite` began during a pause of 20 s, and an outage continued afterwards. It gave EIO after 75 s in 3 of 3 runs, and after 55 s without the pause.

**Cause:** `CallTimer::begin_request` starts a call when the daemon reads its first request. A request has no time of arrival.

**Not fixed.** The daemon could measure its own pause, and subtract it from the timeout of all queued requests. A call from the end of a pause of 55 s would then get EIO at once, also on a healthy cluster.
That is worse than a late error, so it was not built.

**Left to try:** the supervisor moves the kernel's queue to its backlog once the lease has ended, and could store the time of that move with each request. No call begins after that time, so none would fail early.
It changes the layout of the shared memory, and does not cover the part of the pause before the end of the lease.

**Test:** `test_pause_of_the_daemon_counts_toward_the_timeout`, an expected failure.
