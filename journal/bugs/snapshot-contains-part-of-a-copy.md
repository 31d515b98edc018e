# A snapshot contains a part of one `copy_file_range` call

Found in release 0.5.0 by an independent test of the features, model-labelled.

A snapshot during a copy of 96 MiB had 8 to 56 MiB of the target, in 15 of 16 tries. The manual promises that each call is in a snapshot whole or not at all.

## Cause

`handle_copy_file_range` makes one write, with its own pass of the snapshot gate, for each 8 MiB. By reading, `sendfile` and `splice` into a file, and io_uring writes of several requests, are split too.

## Fix

The copy reads the snapshot epoch before its first write. Each later write compares it under its pass of the gate, and fails if it has changed, so the call returns a short count. A check between the writes would miss a gate that closes during a payload.
The later writes of a copy to a buffered file are now durable ones.

## Open

The kernel splits `sendfile` and `splice` into a file into separate WRITE requests that do not show their call. A snapshot can fall between those. This is from reading, and no fix was tried.

## Test

`test_snapshot_contains_a_copy_whole_or_not_at_all`
