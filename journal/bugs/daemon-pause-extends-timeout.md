# The pause of a daemon did not count toward the timeout

**Found by** an independent check of recorded calls, model-labelled. A `pwrite` began during a pause of 20 s, and an outage continued afterwards. It gave EIO after 75 s in 3 of 3 runs, and after 55 s without the pause.

**Cause:** `CallTimer::begin_request` started a call when the daemon read its first request. A request has no time of arrival.

| Option | Verdict |
|---|---|
| Subtract the pause from the timeout of all queued requests | A call from the end of a pause of 55 s would get EIO at once, also on a healthy cluster. |
| The supervisor moves the kernel's queue to its backlog after the lease, with a time for each request | Not built. It changes the shared memory, misses the time before the end of the lease, and does nothing if the supervisor is paused too. |
| Read from `/proc/TID/sched` when the caller last ran | Not built. That clock differs between processors by their stolen time. |
| **Subtract the pause, but leave 8 s** | Chosen. That covers a resumption or a rejoin, and keeps the limit of 60 s for pauses of up to 52 s. |

A pause beyond the timeout has broken the limit already, so the calls after it get a whole timeout. That also covers a suspended machine, whose network may return late.

The cost: a call that begins at the end of a pause of 40 s, or in the second after it, has only 15 s, unless its thread has had a reply since the pause.

**Tests:** `test_pause_of_the_daemon_counts_toward_the_timeout`, `CallTimerTest.PauseOfTheDaemonCountsTowardTheTimeoutOfQueuedRequests`.
