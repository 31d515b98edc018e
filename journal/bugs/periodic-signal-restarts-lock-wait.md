# A periodic signal kept a lock request waiting without limit

Found by an independent test of the lock fixes, model-labelled.

## Symptom

- With a 200 ms `SA_RESTART` timer in one of two deadlocked processes, neither got EDEADLK.
- With a 1 s timer, a read lock request waited 20 s behind a waiter alone, where the limit is 4 s.

## Cause

Each restart is a new request. It was the latest of its cycle, so only its probe could return, but it ended before the first probe at 0.5 s. It also began the 2 s of fairness again.

## Fix

- After an interruption, the next request of a process that holds a lock probes at once. Doing so for every request would add a message and a scan of the owners to each uncontended lock.
- The server answers a cancellation with a grant if no held lock conflicts. Linux would have granted that request before the signal.

Two probes must still go round the cycle between two signals.

## Cost

A scan of the node's owners and one probe for each interruption. An interrupted reader overtakes a waiting writer earlier.

## Test

`LockTest.RestartedRequestFindsItsCycleBeforeTheNextSignal` and `LockTest.InterruptedRequestThatOnlyYieldsIsGranted`.
