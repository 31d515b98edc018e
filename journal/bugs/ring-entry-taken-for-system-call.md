# An io_uring append overwrote a synced record

**Found by** an independent client test, model-labelled. An entry with `RWF_APPEND` on an `O_DIRECT` descriptor started while its thread was blocked in `writev` on a pipe,
and overwrote another node's record in 5 of 5 rounds.

## Cause

The entry ran as task work, so `/proc/TID/syscall` still showed the `writev`. `identify_system_call` accepted any call of a fitting size without a look at its
descriptor, and took its flags. The same mistake had two more forms:

- `pwritev2` with `RWF_APPEND` on the pipe turned an entry with an offset into an append. The new test shows that too.
- At the end of a large `write`, a request of io_uring could be taken for its first request, and the daemon would then store that call's buffer (from reading).

## Fix

The registers count if the descriptor has the request's file and the buffer starts with its data. Otherwise they count only in a process without an io_uring queue.

| Option | Why not |
|---|---|
| Check only if the offset may be the cached size, as the report proposed | It misses the second form. |
| Compare only the data | A logger writes the same record to a pipe and to the file. The test does that. |
| Always distrust a mismatch | On overlayfs the descriptor has another inode, so every call would be unknown, and large ones would lose their atomicity. |

Each read and write now costs a `statx` of `/proc/TID/fd/N`, a read of `fdinfo` if it uses the file position, and for a write a copy of up to 4 KiB. On overlayfs it also reads `maps`.

An entry is still mistaken for a call of its own thread that has just written the same bytes to the same file, and whose position is the entry's offset. That
was not reproduced.

**Test:** `test_entry_that_starts_during_a_system_call_keeps_its_flags`. Both cases fail on `caab361`.
