# Behind one blocked waiter, a free record is locked once in 2 s, or never

Found by an independent core test, model-labelled, on release 0.5.0 with default settings. No fault is needed.

One owner kept a shared lock on byte 0, and another waited for the whole file. Twelve further owners each locked and unlocked bytes 100 to 107 once, and finished after 2, 4, and so on up to 24 s.
Beside one short non-blocking lock a second, a blocking request for that record was still waiting after 30 s. On tmpfs, and without the waiter for the whole file, each call took under 50 ms.
The manual promises at most 4 s if no held lock conflicts.

## Cause, from the code

`LockService::serve_waiters` resets `overtake_time` whenever a held lock conflicts, however briefly. Each grant therefore restarts `kFairnessTimeout` for the other waiters of the record.

## Fix

The time is no longer reset. It still starts when a request is first free, and not at its arrival, so a reader that has waited for a lock does not overtake an earlier writer at once. There is no cost.

Test: `ShortLocksOfAFreeRecordYieldOnlyOnceToABlockedWaiter`.
