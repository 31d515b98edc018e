# `lseek` deadlocked with the agent's wait for the inode lock

**Found by** an independent test of the fixes, model-labelled. Both cases need a caller outside the daemon's PID namespace, and no fault.

| Symptom | Regression of | Before | After |
|---|---|---|---|
| `SEEK_DATA` stalled after an unaligned hole punch. | 1fadc7d | 2.01 s | At most 3 ms in 8 calls |
| A remote append stalled during `futimens` and `SEEK_END`. | 3239f73 | 4 s, twice in 11 appends | At most 0.2 s in 3,189 |

**Cause:** both fixes wait until the agent or a later request has got the inode lock. `lseek` holds that lock too, but was missing from those requests.
If it got the lock before the agent, it waited for the retained pin or the announcement, until their timeout.

**Fix:** LSEEK, and GETATTR with a file handle, also end these waits.

**Test:** `test_seek_after_a_hole_punch_releases_the_retained_pin` and `test_seek_after_an_attribute_change_does_not_deadlock_with_a_remote_append`.
Four versions of the second, all with an `O_WRONLY` appender, passed without the fix.
