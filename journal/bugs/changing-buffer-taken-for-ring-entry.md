# A plain write of a changing buffer failed in a process with an io_uring queue

**Found by** an independent kernel test, model-labelled, as a regression of [the check of the registers](ring-entry-taken-for-system-call.md). While another thread changed the buffer, 197 of 200 `pwrite` calls
failed with EINVAL, and large appends with EMSGSIZE.

## Cause

The registers were discarded if the buffer differed from the request, although their file, offset and size matched, and no queue entry explained the request.

## Fix

With the same file, they are discarded only if a queue entry has the data of the request. Ignoring the data altogether was rejected, because an entry can run at the end of a write to the same file.

The cost is that such an entry gets the flags of that write if its slot or its buffer has changed too, and the write could have its offset.

**Test:** `test_process_with_an_io_uring_queue_writes_a_changing_buffer`.
