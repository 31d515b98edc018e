# `stat` could give the size marker, and `lseek` failed in a pause

## Symptom

- A review, model-labelled, found by reading that `stat` could give a size near 2^63 after a local truncation had failed during a remote one.
- An independent test of the core, model-labelled, stalled an `lseek(SEEK_END)`, then an `fstat` of another file, and paused the node. The `lseek` failed with EIO, although the node resumed.

## Cause

`try_begin_reply` tested only times, and was not the last step. It published the seek as one whose reply was being written, and the request then waited for a later lock holder, so the supervisor failed it.
Each handler had to know whether a marker was in place. The one for `stat` stopped waiting when the truncation's request had ended, but the marker was removed only afterwards.
The same mistake let a slow node answer `stat` under its marker while a local `fallocate`, copy or truncation could start, during which some kernels return their cached size.

## Fix

`try_begin_reply` is the last step. It takes note of the supervisor's markers, and refuses a reply under any marker if the kernel may return its cached size: for `lseek`, and for a file that is open for writing on this node
or may have such a call in progress. `serve_request` asserts that.

We did not get the marker from `stat` on the previous version with Linux 7.3.0-fc-v892: not during a stalled `fallocate`, and not in 150 races each with `fallocate` and `ftruncate`.
So that part rests on the behaviour that an earlier bug showed on another build, and its tests assert that no reply is sent in that state.

The first version took the true size of a file for a marker if an earlier release had [stored one](stored-size-marker.md), so `lseek` timed out. An independent test, model-labelled, found that with both versions.
Such a file is now exempt. The repository has no test of it, because this version cannot create one.

## Cost

On a slow node, `stat` of a file that the node has open for writing ends the suspension of its size. The next announcement waits for that node once, and suspends it again. A program that polls such a file there can therefore slow the other writers.
While the agent cannot remove a marker, these calls wait, and fail at their timeout.

## Tests

`test_seek_that_waits_for_a_later_request_survives_a_pause`, `test_stat_of_a_file_with_a_local_writer_is_not_answered_under_the_marker`, and `PendingTruncationTest.StatCouldReturnTheMarkerUntilTheFailedTruncationHasEnded`.
`test_calls_of_a_rank_keep_the_marker_and_cause_no_announcement` no longer calls `stat`. A new test does that with a read-only descriptor.
