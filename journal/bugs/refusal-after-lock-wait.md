# An untraceable caller got EINTR after a wait for a lock

**Found by** an independent client test, model-labelled. The holder on another node truncated and rewrote the file. The waiter's first `pwrite` or `ftruncate` then failed, 12 of 12 times.

**Cause:** after an announcement, the agent takes the inode lock, which shows that lower offsets are overwrites. That is skipped while the node id has a request, whose thread may hold that lock.
The waiting SETLKW counted as one.

**Fix:** it no longer counts. Announcements to a waiting node cost one agent command, as those to an idle one do. Another request in progress still causes the documented EINTR.
Starting the agent in every case was rejected, because it would queue for the exclusive lock behind each stalled write.

**Test:** `test_overwrite_after_a_wait_for_a_lock_is_not_refused`
