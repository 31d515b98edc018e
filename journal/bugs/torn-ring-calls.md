# An io_uring call above the request size was torn

**Superseded.** The pins are deleted, because ext4 and XFS also interleave such calls: see [ambiguous io_uring writes](../ambiguous-io-uring-writes.md).

**Found by** the project's own limits. Each request is executed by itself, because [a ring entry is a guess](../io-uring-requests.md).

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

## A read with many buffers

Without the offset defect, only a READ near the request size was inspected, so one that was full of small buffers got no pin. Each READ that `IOV_MAX` buffers can fill is now inspected.
With 1 MiB requests, that costs a search of the queues for each io_uring read from 256 bytes on. With 32 MiB requests it starts at 24 MiB.
`test_read_with_more_buffers_than_a_request_has_pages_is_not_torn` saw 14 to 25 of 255 versions torn without this.

## Open

| Case | Why |
|---|---|
| The caller is untraceable, or its entry is replaced or resembles a shorter one | The end of the call is unknown. Each full request would have to pin the rest of the file, and the last one would keep it for 2 s. |
| The call lasts over 2 s, or its node fails | The parts are committed one by one: `test_io_uring_write_above_the_request_size_is_one_write`. |
| `stat` shows a size inside an extending write | The kernel may send no further part, so each must publish its size. |

### Timeouts beside page readers

An independent test of this fix, model-labelled, reached the timeout without a fault, in 4 of 4 runs. Two nodes extended and truncated one file, and read its end through `sendfile` or a mapping.
Calls took 2.2 to 2.8 s, and records were torn, as before the pin. Without the page readers, none of 484 writes timed out.

We first guessed that a part's announcement waits for a page READ, which waits for the pin. So we let local reads share the write pin, as after a hole punch.
Pins still timed out in 4 of 4 runs, and local reads saw all 30 writes torn. We dropped it.

Kernel stacks then showed the cycle in 7 of 8 stalls. Between two parts, the writer sleeps in `invalidate_inode_pages2_range` for a page of a read-ahead, whose READ waits for the pin. In the eighth, both writers waited for replies.
So we failed each read-ahead of the file every 50 ms while a write had its pin. The kernel repeated them page by page, and such a READ blocked the writer again: 3 to 5 timeouts in each of 3 runs, against 4 to 6 before. We dropped that too.

The READ of that one page can only wait, fail with SIGBUS, or return a part of the write, so no option gives the result of a local disk.
The last, for page READs alone and together with the failed read-ahead, might limit the tear to the page readers of the writing node. It is left to try.

`test_extending_io_uring_writes_keep_their_pins_beside_page_readers` is the expected failure.
