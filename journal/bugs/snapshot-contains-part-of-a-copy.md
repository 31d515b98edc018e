# A snapshot contains a part of one `copy_file_range` call

Found in release 0.5.0 by an independent test of the features, model-labelled.

A snapshot during a copy of 96 MiB had 8 to 56 MiB of the target, in 15 of 16 tries. The manual promises that each call is in a snapshot whole or not at all.

## Cause

`handle_copy_file_range` makes one write, with its own pass of the snapshot gate, for each 8 MiB. By reading, `sendfile` and `splice` into a file, and io_uring writes of several requests, are split too.

## Fix

The copy reads the snapshot epoch before its first write. Each later write compares it under its pass of the gate, and fails if it has changed, so the call returns a short count. A check between the writes would miss a gate that closes during a payload.
The later writes of a copy to a buffered file are now durable ones.
`test_snapshot_contains_a_copy_whole_or_not_at_all` is its test.

## Open

The kernel splits `sendfile` and `splice` into a file into WRITE requests of 64 KiB that do not show their call. A snapshot had 2.4 of the 48 MiB of one `sendfile`.

[`patches/sendfile-ends-at-a-snapshot.patch`](../patches/sendfile-ends-at-a-snapshot.patch), which was 85fd03c0, applies the same rule. Each thread remembers the end and the epoch of its last write. If a write starts there in another epoch,
the thread is inspected, and a `sendfile` or `splice` that has written bytes already ends with a short count. That passed its tests, but it is **undone**:

- The snapshot has the same bytes as before. Only the count that the program sees changes.
- On a local disk, `sendfile` between regular files is not short below 2 GiB, so a program may ignore its count. Any snapshot would then truncate that program's live copy, which is worse than a partial copy in the snapshot.
- Every sequential writer stored one payload twice after each snapshot.

Holding the snapshot until the call ends is no remedy, because no request shows that end. An io_uring write of several requests has the same gap, and io_uring repeats a refused remainder on any worker.
`test_snapshot_contains_a_sendfile_call_whole_or_not_at_all` and `test_snapshot_contains_a_large_entry_whole_or_not_at_all` are expected failures.
