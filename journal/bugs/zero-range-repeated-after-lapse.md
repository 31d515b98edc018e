# A zeroed range changed its file again after a lapse

Found by an independent core test, model-labelled, on `3aeb5b30` with default settings.

An ordinary user called `fallocate` with `FALLOC_FL_ZERO_RANGE` on 500,000 bytes, and the node was paused for 6 s between the log record and the reply. Another node saw the new size,
rewrote the file with 7,000 bytes, and called `fsync`, `chmod` and `utime`. The first node then resumed, and its call succeeded. A plain `fallocate` changed nothing under the same faults.

| Mode that the other node had set | After the resumption |
|---|---|
| 0755 | The explicit modification time was replaced, and the file had 977 blocks instead of 14. |
| 02755 | The synced bytes were zeros, the size was 500,000 again, and the mode was 0755. |

## Cause

If the hole had taken effect, `NodeInstance::zero_range` called `Preallocator::preallocate` for the reservations. That logged a further modification, with a new time and for the whole range.
If a set-id bit had appeared, it failed with `kConflict`, and `change_contents` started the whole call again with a new `ChangeOutcome`.

## Fix

`Preallocator::complete_zeroing` logs only preallocations, without a time, a size or a check of the mode. If the file has a new generation, it omits those beyond the size.
Each error of that step, such as ENOSPC, becomes EIO, so none restarts the call. There is no cost without a lapse.

An explicit time also starts a generation. After one, a call with `FALLOC_FL_KEEP_SIZE` can therefore lack its reservations beyond the size. The step takes no quota credit, as before.

## Tests

The two expected failures on real mounts passed with the fix. They depended on the timing of pauses, and were replaced by
`LapseTest.ReplayedZeroingKeepsTheLaterChangesOfAnotherNode`. Its check of the allocated bytes fails without the guard `zeroing_before_truncation`.
