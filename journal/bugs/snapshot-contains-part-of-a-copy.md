# A snapshot contains a part of one `copy_file_range` call

Found in release 0.5.0 by an independent test of the features, model-labelled.

A snapshot during a copy of 96 MiB had 8 to 56 MiB of the target, in 15 of 16 tries. The manual promises that each call is in a snapshot whole or not at all.

## Cause

`handle_copy_file_range` makes one write, with its own pass of the snapshot gate, for each 8 MiB. By reading, `sendfile` and `splice` into a file, and io_uring writes of several requests, are split too.

## Fix

The copy reads the snapshot epoch before its first write. Each later write compares it under its pass of the gate, and fails if it has changed, so the call returns a short count. A check between the writes would miss a gate that closes during a payload.
The later writes of a copy to a buffered file are now durable ones.
`test_snapshot_contains_a_copy_whole_or_not_at_all` is its test.

## `sendfile` and `splice`

The kernel splits these into WRITE requests of 64 KiB that do not show their call. With the binary of `0cf21e9c`, a snapshot had 2.4 of the 48 MiB of one `sendfile`.

To inspect the caller of each small WRITE would slow all programs. So each thread remembers the end and the epoch of its last write, and a write that starts there is a `continue_write`.
Only if the epoch has changed is the thread inspected. The kernel stores the target's new offset at the end of the call, so a lower offset in `fdinfo`, or in the argument of `splice`, proves that the call has written bytes already.
The request is then refused, and the call returns a short count. Any other write is repeated without the condition.

**Cost:** after the creation or deletion of a snapshot, each sequential writer stores one payload twice. A program that ignores a short count of `sendfile` now gets a truncated copy during a snapshot, as with `copy_file_range`.

`test_snapshot_contains_a_sendfile_call_whole_or_not_at_all` fails without the fix. `test_snapshot_between_sequential_calls_refuses_none` checks the opposite case.

## Open

| Case | Obstacle |
|---|---|
| `sendfile` into a buffered file | `continue_write` is durable, so the rule would end the buffering of all sequential writes. |
| An io_uring write of several requests | io_uring repeats a refused remainder on any worker, so the state must belong to the file, as in [the unmerged patch](../large-io-uring-writes.md). `test_snapshot_contains_a_large_entry_whole_or_not_at_all` is an expected failure. |
