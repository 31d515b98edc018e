# A killed reader with several threads stalled its user's calls

Found by an independent client test, model-labelled.

## Symptom

Six threads of one process read a file of 64 MiB with a count of 1 GiB, and the process got SIGKILL. In 2 of 2 runs it exited after 55 s, and the same user's read of 128 KiB from another file took 54 s.
With six single-threaded processes, nothing waited.

## Cause

This follows from the code. A split call keeps its `UserMemory` permit for its further requests, and a killed thread sends none. The permit then ends with the RELEASE of the file, or in `expire_split_call` after `operation_timeout`.

The threads share their descriptors, so the RELEASE needs the end of the last one. That thread waits for a permit in `begin_read`, and cannot be interrupted. All later calls of the user with 64 KiB or more queue behind it.

## Fix

While the memory of a user is exhausted, `release_memory_of_ended_call` inspects the thread of each of that user's split calls every 100 ms. If the thread has ended or has left the call, the data and the permit are dropped.
It uses `is_same_call`, like the further requests of a read, so it applies to writes too, and does not depend on how the call has ended.

Charging a read only for the bytes that it holds would not help with files of 1 GiB or more.

## Cost

Each split call has a timer. The inspections occur only at the memory bound. The waiting reads of a killed process still run, in groups that fit the bound, and each group adds up to 100 ms to its exit.

## Test

`test_killed_threaded_reader_delays_no_other_read` times out with the program before the fix.
