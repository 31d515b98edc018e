# A returning `write` explained the request of an io_uring entry

**Found by** reading `src/fuse/caller` against the rule that stored bytes come from the request or from a blocked system call. `d6fd493` has the bug.

io_uring can perform a linked entry while a `write` of its thread returns, and `/proc/TID/syscall` then still shows that `write`. The daemon accepted the registers if the file, the position and the first 4 KiB of data matched the request.
An entry that continues where the `write` has ended matches the position, and zeros or a common header match the data.

| Entry | Result, with success reported |
|---|---|
| A write above the request size | The daemon stored the buffer of the finished `write` in place of the entry's. |
| `RWF_APPEND` of the same data | It overwrote another node's bytes at the outdated size. |

**Fix:** for a WRITE, the thread's kernel stack decides, as it already did during `io_submit` and `splice`. The comparison of the data remains for a kernel that shows no stack.

**Cost:** we first read the stack only for split calls, to spare small writes. That left the second row open, and saved nothing: reading a stack of five frames took 15 µs, and the `fdinfo` read and the `statx` that it replaces took 17 µs.
Those are single measurements from Python, not of the daemon, whose callers have deeper stacks.

**Tests:** `test_large_entry_that_starts_as_a_large_write_returns_stores_its_own_buffer` and `test_append_that_starts_as_a_write_of_its_data_returns_keeps_its_flags` fail on `d6fd493`.
