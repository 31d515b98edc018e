# Large io_uring writes that do not mix (unfinished)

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

[The patch](patches/io-uring-write-parts.patch) (base `85d97eda`) adds `FileSystem::write_part`. Under a write pin on all parts, it compares the mappings of the earlier ones with those that it has written.
If they differ, as after packing or an equal write, it compares a checksum of the bytes.

`test_concurrent_writes_do_not_mix` failed with the binary of `3aeb5b30`, and passed with the patch, in one run each. The patch is not merged, because these steps are missing:

- fio, the other io_uring tests and the simulator have not run on it, and its cost is not measured.
- It has no deterministic test. Ours let the second request wait for a page of a paused node, and hung for a reason that we did not trace.
- `test_extending_writes_succeed_beside_truncations_and_page_readers` must accept short counts with it.

It does not help where the kernel hides the queue, and reads can still see a part of a call, as on ext4.
