# Large io_uring writes that do not mix (rejected)

## Problem

Since [the pins were deleted](ambiguous-io-uring-writes.md#large-calls-on-local-file-systems), two overlapping io_uring writes above the request size can leave parts of both. Without `O_DIRECT`, ext4 and XFS never do.
That change also deleted the tests of whole calls. They are expected failures in `test_known_issues_io_uring.py` again, without their tolerance for timeouts of the pins.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| EMSGSIZE for each write that may be split | Fails `fio --ioengine=io_uring --bs=4M` before Linux 6.13, without any concurrency. |
| The pins again | They [form a cycle with page reads](bugs/torn-ring-calls.md#timeouts-beside-page-readers). |
| The last request writes the whole call again | A wrong guess of the entry would overwrite another call's data. |
| A further request succeeds only if the file still has the earlier ones | The call is then atomic for other changes at the time of its last request, and a conflict ends it with a short count. Nothing is held between requests, and a wrong guess only refuses. |

## State

[The patch](patches/io-uring-write-parts.patch) (base `bad70ca4`) adds `FileSystem::write_part`. Under a write pin on all parts, it compares the mappings of the earlier ones with those that it has written.
If they differ, as after packing or an equal write, it compares a checksum of the bytes.

With the patch, `test_concurrent_writes_do_not_mix` and `test_write_between_two_requests_of_an_entry_does_not_mix` pass, and so do `test_fuse_io_uring.py` and `test_large_ring_calls.py`, of which one test must accept short counts.
The second test stops the call in a page fault with `userfaultfd`. Its buffer must have two parts, because the daemon's `process_vm_readv` of the first bytes faults in all pages of a single one.

fio then wrote blocks of 4 MiB with a depth of 4, in requests of 1 MiB. The binaries alternated three times, at a load average of about 120 on 32 cores.

| Job | Without the patch | With it |
|---|---|---|
| One writer with verification, MiB/s | 218, 225, 232 | 202, 198, 235 |
| Two writers of the same 8 MiB: short counts of the slower one | 0, 0, 0 | 3, 3, 2 |
| Its writes, of 16 | 16, 16, 16 | 9, 7, 8 |

So a job that works today ends early, and fio still exits with 0. That is worse than two mixed writes that no lock has ordered, so the patch is rejected. The simulator has not run on it.

It does not help where the kernel hides the queue, and reads can still see a part of a call, as on ext4.
