# A failed asynchronous write extended a truncated log with zeros

**Found by** an independent kernel test, model-labelled, as a regression of [the check by size](truncation-outside-pid-namespace.md). Outside the daemon's PID namespace, one process appended and another
made libaio writes that failed. After another node's truncation, the log had zeros in about 1 of 22 rounds.

## Cause

An append whose offset precedes the truncation raises the kernel's size again when its thread gets the reply. A correction cannot wait for the thread id 0, so it could observe the size before that raise,
and set the upper bound too low. The kernel's own truncation then had a size outside the bounds, and counted as an `ftruncate`.

## Fix

If the size is outside the bounds, an agent reads the kernel's size, which no correction lowers during a truncating SETATTR. An equal size is ambiguous, and widens the bounds, so that the refusal corrects the kernel's size.

That alone removed the zeros, but lost a record in 1 of 828 rounds at a load average of 125. By reading, a correction had lowered the size between the kernel's read of it and the start of the SETATTR.
So a lowered upper bound now counts until the holder of the inode lock at that time has released it. That window has no deterministic test.

On four cores, 2 of 5,216 rounds still lost records, so that may have been a wrong guess. The size at the open counted as a lower bound even after a truncation below it. If the file then grew
between the kernel's read of its size and the request, that size was below the bounds. A truncation now lowers that bound too, also for `RWF_APPEND` of an untraceable caller.
After that, 0 of 9,523 rounds failed. Only the tester's load showed this race; it has no test either.

| Option | Why not |
|---|---|
| Undo the check by size | The earlier bug removed synced records. |
| Keep the highest upper bound since the last SETATTR | An `ftruncate` that extends a file would get EINTR long after a remote truncation. |

It costs one agent command for each such `ftruncate`, and up to two for each correction that lowers the size of a file with an untraceable writer.
A size is still missed if both races meet: it is above the bounds, and a correction lowers it in that window. That comes from reading, and is among the README's known issues.

**Test:** `test_failed_asynchronous_write_does_not_extend_a_truncated_file`.

## An attempt to reproduce both races

An appender with a low priority on a busy processor gave the first race in 87 of 500 rounds: its kernel kept the size 6 for an empty file.

| Next step in that state | Result |
|---|---|
| `fstat` while a failing libaio write waits for a page of its buffer | No change in about 30 rounds of an earlier run. We infer that the kernel reads the size only after the failure, not at the submission as we had guessed. |
| Four failing writes and four `fstat` calls at once | No change in 65 rounds |
| `splice` | No byte in 22 rounds |

So the reply of `fstat` has to be applied between that read and the start of the SETATTR, where we found no way to block the thread. The entry stays suspected.

A later attempt let the remote truncation itself cause that correction. Two threads repeated failing writes during a truncation and an append with a low priority, and in every second round
the other node also wrote the file again. None of 470 rounds had wrong contents.
