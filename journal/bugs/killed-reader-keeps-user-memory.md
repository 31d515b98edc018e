# A killed reader with several threads stalls its user's calls (open)

Found by an independent client test, model-labelled.

## Symptom

Six threads of one process read a file of 64 MiB with a count of 1 GiB, and the process got SIGKILL. In 2 of 2 runs it exited after 55 s, and the same user's read of 128 KiB from another file took 54 s.
With six single-threaded processes, nothing waited.

## Cause

This follows from the code. A split call keeps its `UserMemory` permit for its further requests, and a killed thread sends none. The permit then ends with the RELEASE of the file, or in `expire_split_call` after `operation_timeout`.

The threads share their descriptors, so the RELEASE needs the end of the last one. That thread waits for a permit in `begin_read`, and cannot be interrupted. All later calls of the user with 64 KiB or more queue behind it.

## Suggested fix

When a call has to wait for memory, drop the split calls whose threads have ended. End the wait at an INTERRUPT if the thread has a fatal signal. Charge a read only for the bytes that it holds.

## Test

`test_killed_threaded_reader_delays_no_other_read` is an expected failure.
