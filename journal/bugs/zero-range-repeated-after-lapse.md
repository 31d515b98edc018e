# A zeroed range changes its file again after a lapse (open)

Found by an independent core test, model-labelled, on `3aeb5b30` with default settings.

An ordinary user called `fallocate` with `FALLOC_FL_ZERO_RANGE` on 500,000 bytes, and the node was paused for 6 s between the log record and the reply. Another node saw the new size,
rewrote the file with 7,000 bytes, and called `fsync`, `chmod` and `utime`. The first node then resumed, and its call succeeded. A plain `fallocate` changed nothing under the same faults.

| Mode that the other node had set | After the resumption |
|---|---|
| 0755 | The explicit modification time was replaced, and the file had 977 blocks instead of 14. |
| 02755 | The synced bytes were zeros, the size was 500,000 again, and the mode was 0755. |

## Cause, from the code

If the hole has taken effect, `NodeInstance::zero_range` calls `Preallocator::preallocate` for the reservations. That logs a further modification, with a new time and for the whole range,
and has neither a quota credit nor a snapshot pass. If a set-id bit has appeared, it fails with `kConflict`, and `change_contents` starts the whole call again with a new `ChangeOutcome`.

## Suggested fix

Log these reservations without a time and without `checked_mode`, and omit them if the file has been truncated since. No error of that step may restart the call.

Tests: `test_zeroing_before_a_lapse_keeps_a_later_time_and_truncation` and `test_zeroing_before_a_lapse_keeps_later_data_of_a_setgid_file` in `tests/system/known_issues/test_known_issues_resumed_changes.py`.
