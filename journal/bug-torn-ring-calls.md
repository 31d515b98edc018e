# An io_uring call above the request size was torn

**Found by** the project's own limits. Each request is executed by itself, because [a ring entry is a guess](io-uring-requests.md).

## The prototype

The first request pinned the whole range of its entry, and each further one reused that pin, with a timeout of 2 s between two requests. The calls had 1 MiB, in requests of 128 KiB.

| Case | Without the pin | With it |
|---|---|---|
| Torn `pread` on another node, during 100 writes | 334 of 411 | 0 of 117 |
| The same on the writer's node | 392 of 483 | 0 of 107 |
| The entry is replaced after its submission | 448 of 532 | 362 of 450 |
| `fstat` shows a size inside an extending write | 882 of 1,108 | 758 of 906 |
| Slowest write beside remote appends, truncations or `sendfile` | 0.09 s | 0.07 s |
| Slowest write from a mapping of its own file | 0.08 s | 14 s |

The expected cycles with appends and truncations did not occur. The last row is a cycle: the page fault between two requests sends a READ that waits for the pin.

## Fix

The pin is kept for reads too, with these changes:

- Any other request of the thread for that file releases the pin. The write from a mapping then took 0.22 s on a loaded machine, and can be torn.
- The timeout of 2 s covers the whole call. With one for each request, a long call could leave a revoke incomplete until its node is expelled.
- Of several entries that fit, the shortest gives the range. A wrong guess can only delay other calls, until the thread's next transfer, the close or the timeout.
- A further part may wait for log space, because the timeout needs none (I6).

Refusing the parts after the timeout was rejected: a slow disk would give short counts to programs that work today.

With io_uring readers and writers on two nodes, beside appends, truncations, `sendfile`, mappings, `chmod`, hole punches or `fsync` for 3 s each, no pin timed out and no call failed.

**Cost:** conflicting calls wait for the whole call. Each io_uring READ that may be full now reads the caller's queues.

**Test:** `test_large_ring_calls.py`. The eight cases of its first test fail without the fix.

## Open

| Case | Why |
|---|---|
| The caller is untraceable, or its entry is replaced or resembles a shorter one | The end of the call is unknown. Each full request would have to pin the rest of the file, and the last one would keep it for 2 s. |
| A read whose first request is full of small buffers | Only requests near the request size are inspected. Inspecting every io_uring read is left to try. |
| The call lasts over 2 s, or its node fails | The parts are committed one by one: `test_io_uring_write_above_the_request_size_is_one_write`. |
| `stat` shows a size inside an extending write | The kernel may send no further part, so each must publish its size. |

### Timeouts beside page readers

An independent test of this fix, model-labelled, reached the timeout without a fault, in 4 of 4 runs. Two nodes extended and truncated one file, and read its end through `sendfile` or a mapping.
Calls took 2.2 to 2.8 s, and records were torn, as before the pin. Without the page readers, none of 484 writes timed out.

The cause is not established. We guessed that a part's announcement waits for a page READ, which waits for the pin. So we let local reads share the write pin, as after a hole punch.
Pins still timed out in 4 of 4 runs, and local reads saw all 30 writes torn. We dropped it.

`test_extending_io_uring_writes_keep_their_pins_beside_page_readers` is the expected failure.
