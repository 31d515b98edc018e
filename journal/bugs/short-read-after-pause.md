# A long pause of the daemon cut a large read

**Found by** an independent history test, model-labelled: after SIGSTOP for 57 s, an 8 MiB `pread` inside a file returned 5,241,568 bytes.

The kernel turns the error of a further request into a short count. Three timeouts could cause that error, although the data was in memory:

| Timeout | Fix |
|---|---|
| The expiry of the split call's data | It runs in four steps, and a pause counts for one. |
| The inspection that confirms the call | It is repeated once, for 1 s. |
| The wait for the reopening after an expulsion | A further request does not wait. Its data was read during the call. |

**Test:** `test_split_read_returns_its_full_count_after_a_pause_above_the_timeout`. Without the fix it needs a race, and failed in one of its two cases.

## SIGTERM after an expulsion

The same tester got short counts from reads and appends when the paused daemon received SIGTERM. The shutdown cancels the reopening, so their further requests waited until they were failed.
Those of a write now skip that wait too. The tester's cases pass for both.

An append of 64 MiB in requests of 128 KiB was still cut, at 3,407,824 bytes. `finish_extension` waited for the removal of the size marker, whose agent command the shutdown
had cancelled. A stopping node now leaves the marker in place. **Test:** `test_split_append_returns_its_full_count_if_its_expelled_node_stops`. With 8 MiB it passed without
either fix, because the call ended before the node learned of its expulsion.
