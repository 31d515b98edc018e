# A write on a healthy cluster got EIO one minute after a short stall

Found by an independent test of large clusters, model-labelled, in 2 of 2 runs. 128 ranks appended in turn, 0.5 s apart, and the third append stalled for 1.5 s.
59 s later, two appends failed within 1 ms.

## Cause

- A write within 1 s of a stalled one inherits its start, because it may have waited for the inode lock. `update_write_stall` then judged that write by the inherited start,
  and recorded a new stall. So each prompt write passed the start on.
- From 59 to 60 s after a start, `begin_request` returned a deadline in the past. That also failed the end of a long queue that was advancing.

## Fix

- A write records a stall only if its own call has lasted for 1 s, or if it has arrived within 50 ms of the end of a stall, as a thread in the lock's queue does.
- A call gets at least 1 s from its first request on, unless a request under its lock has just timed out.

Rejected: recording only measured stalls. 128 appends of 60 ms that drain after a stall of 30 s would give the last one a new timeout, and a second stall would hold it for 92 s
(`QueueOfWritesKeepsTheTimeoutOfItsStall`). Also rejected: the whole grace period of 2 s for every request, with which neither a path of 0.9 s steps nor a queue of 1.5 s stalls would ever time out.

## Cost

A call that has waited for a lock for 59 s and then stalls ends after up to 61 s. If a thread needs over 50 ms to take over the lock, the later ones in its queue get a new timeout.

## Tests

`CallTimerTest.StaggeredWritesDoNotPassOnTheStartOfAStalledWrite`, `QueueOfWritesThatAdvancesOutlastsTheLimitOfACall` and
`RandomCallFailsOnlyIfItStallsOrFollowsATimeoutUnderItsLock`. All three fail with the previous `call_timer.cc`.
