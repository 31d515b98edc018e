# The close of an io_uring direct descriptor did not make buffered writes durable

Found by an independent client test, model-labelled.

## Symptom

A program opened a new [buffered file](../../docs/buffered-files.md) into the file table of io_uring, wrote ten records of 4 KiB, and closed it with `IORING_OP_CLOSE`, which returned 0. Its mount daemon was killed 20 ms later.
Another node got EIO from 6 of 6 such files, and a size of 77,824 instead of 40,960. With an ordinary descriptor in the same ring, none of 6 files was lost.

## Cause

This follows from the code. The kernel sends no FLUSH for a direct descriptor, and only `handle_flush` synchronizes the file. `release_file` does not, so the writes wait for `flush_interval`.

## Fix

On a mount with a `write_buffer_size`, `handle_write` treats a write of io_uring to a buffered file like one with `O_DSYNC`. `CallTracker::may_be_ring_write` decides by the caller's kernel stack.
Without a stack, it decides by the registers, and a failed inspection counts as io_uring.

No caller waits for RELEASE, so a synchronization there would only narrow the window. Exempting a file that has an ordinary descriptor would be wrong, because a registered file outlasts that descriptor.

## Cost

io_uring gains nothing from buffered files. Each other write to such a file costs one read of `/proc/TID/stack`, or an inspection if it is no call of the `write` family. Neither was measured.
Mounts without a buffer, the default, are unaffected.

## Test

`test_close_of_a_direct_descriptor_makes_buffered_writes_durable` gets EIO with the program before the fix.
