# An untraceable program unlocked at a stale `SEEK_END`

A model-labelled review suspected it, and both parts reproduced with an inherited write-only descriptor.

| Case | Cause | Result |
|---|---|---|
| The program locks the whole file, another node extends it, and the program unlocks from `SEEK_END`. Another node then gets a lock on bytes that should still be locked. | `verify_cached_size` skipped unlocks. | Fixed. A partial unlock at a stale size fails once with ENOLCK, like a lock. That is also its cost, for `SEEK_SET` too. |
| The same, with a cached size of 0 | The request equals an unlock of the whole file. | Open. Failing those would fail ordinary programs. |
| The first lock of a descriptor races with `fstat`. | The daemon read the cached size after its inspection of the caller, when the `fstat` had corrected it. | Narrowed. It reads the size at the arrival. Wrong ranges fell from 130 to 30 of 500, in one run each. |

The remaining race lies between the kernel's use of the size and the arrival of the request, which has neither `l_whence` nor that size. Refusing each first lock after any correction since the open
would be exact, but would fail the ordinary sequence of `fstat` and a lock at that offset.

## The second fix

Two holders are worse than that error, so both open cases were fixed later. A third was found during that work: of several threads that made their first lock together, only the earliest was checked.

| Case | Fix | Cost |
|---|---|---|
| The unlock at a cached size of 0 | A lock on the whole file starts the watch too, without an error. | That file gets announcements, and a marker at a late lease, which gives SIGXFSZ to an appender with an `RLIMIT_FSIZE`. |
| The race with `fstat` | The first lock fails if the kernel may have had a lower size since the open or the last local change. `may_be_append_offset` already knew that. | ENOLCK once after a remote extension, also after `fstat`. Local changes cause none. |
| Concurrent first locks | For 4 s after the correction, each thread fails once. | The same error for those threads |

Left: a first lock from `SEEK_END` to infinity, at a cached size of 0, locks the whole file. That excludes too much, and gives no second holder. Its request equals the commonest lock of all, which cannot be refused.
A watch of every write-only file corrected it in an experiment, but [was not merged](open-lock-limits.md).
By reading, the race also remains if a local extension at the true end finishes between the kernel's use of the size and the request. A refusal after each local extension would fail programs on a single node.

Tests: `test_untraceable_child_does_not_unlock_at_a_stale_end` and `test_lock_range_of_an_untraceable_child_starts_at_the_true_end`, whose two races failed in 2 and 3 of 4 runs without the fix.
`test_first_lock_of_an_untraceable_child_omits_the_bytes_before_the_end` is the expected failure.

## An attempt to reproduce the last race

A C program made the first lock of a new descriptor after each remote append, under `SCHED_IDLE`. A timer with a random delay woke a thread on the same processor, which spun until a third had appended.
Delays up to 20 µs gave no wrong range in 704 rounds, and delays up to 8 µs none in another 25 s. The kernel had `preempt=none`, so it can hardly stop a thread in that window. The race stays suspected for preemptible kernels.

## A review of the costs

Neither cost could be removed without allowing two holders again.

| Idea | Why not |
|---|---|
| No ENOLCK if the range does not start at the stale size | `l_start` is arbitrary, so every range can derive from that size. |
| No ENOLCK after an `fstat` of the same thread | Its GETATTR does not show that the kernel has applied the reply, and callers outside the PID namespace share one id. |
| A lock on the whole file starts a watch only at a cached size of 0 | The holder can truncate the file afterwards. |
| No watch for a caller with an `RLIMIT_FSIZE` | That caller would again unlock too much, without an error. |

The expected failures are `test_first_lock_of_an_untraceable_child_succeeds_after_a_remote_extension` and `test_locked_append_of_an_untraceable_child_survives_a_late_lease`.

## An unlock by another thread

An independent test of the second fix, model-labelled, unlocked bytes 0 to 9 in a second thread, 100 ms after the first had locked them. That gave ENOLCK, as each thread's first request did for 4 s, and the lock stayed.
An unlock now passes if its range equals that of a lock which was requested after the correction. Passing every unlock would again release bytes at a stale end, so other ranges still fail once.
Test: `test_untraceable_thread_unlocks_the_range_of_another_thread`
