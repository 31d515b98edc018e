# The close of an io_uring direct descriptor does not make buffered writes durable (open)

Found by an independent client test, model-labelled.

## Symptom

A program opened a new [buffered file](../../docs/buffered-files.md) into the file table of io_uring, wrote ten records of 4 KiB, and closed it with `IORING_OP_CLOSE`, which returned 0. Its mount daemon was killed 20 ms later.
Another node got EIO from 6 of 6 such files, and a size of 77,824 instead of 40,960. With an ordinary descriptor in the same ring, none of 6 files was lost.

## Cause

This follows from the code. The kernel sends no FLUSH for a direct descriptor, and only `handle_flush` synchronizes the file. `release_file` does not, so the writes wait for `flush_interval`.

## Suggested fix

No caller waits for RELEASE, so a synchronization there only narrows the window. Make a write from io_uring durable unless its process has an ordinary descriptor of the file. Otherwise, document the exception.

## Test

`test_close_of_a_direct_descriptor_makes_buffered_writes_durable` is an expected failure.
