# A snapshot contains a part of one `copy_file_range` call (open)

Found in release 0.5.0 by an independent test of the features, model-labelled.

A snapshot during a copy of 96 MiB had 8 to 56 MiB of the target, in 15 of 16 tries. The manual promises that each call is in a snapshot whole or not at all.

## Cause

This is from reading the code. `handle_copy_file_range` makes one write, with its own pass of the snapshot gate, for each 8 MiB. By reading, `sendfile` and `splice` into a file, and io_uring writes of several requests, are split too.

## Suggested fix

No fix was tried. End the copy with a short count once the snapshot epoch has changed, so that the snapshot falls between two calls.

## Test

`test_snapshot_contains_a_copy_whole_or_not_at_all` is an expected failure.
