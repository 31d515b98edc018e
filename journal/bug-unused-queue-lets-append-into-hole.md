# An unused io_uring queue lets an append be stored in a hole

Found by an independent test of the fix, model-labelled. The bug is open.

One queue had a finished overwrite, and then an `RWF_APPEND` write of the same buffer. Another node had extended the file to 100 bytes with `truncate`.
If the process had a second, unused queue, 20 of 20 appends were stored at offset 0. With one queue, none was.

**Cause:** `identify_ring_entry` clears `has_appending_entry` if `queue_count > 1`, even if both entries are in one queue.

**Regression:** of `86573bd`, which narrowed [the first fix](bug-ambiguous-append-stored-in-hole.md). The code before that fix also misplaced 20 of 20. No released binary was run.

No fix was attempted, for lack of time. **Left to try:** compare the queues of the two entries, and clear the flag only if they differ.

`test_ambiguous_append_beside_an_unused_queue_is_not_stored_in_a_hole` is the expected failure.
