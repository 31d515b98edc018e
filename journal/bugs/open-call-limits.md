# Bugs of reads and writes that stay open

**Found by** the project's own limits, and independent history and client tests, model-labelled. `test_known_issues_calls.py` reproduces each as an expected failure.
The arguments were checked against `fuse_direct_IO` and `fuse_send_write` in kernels older than 5.8, and against the behaviour of Linux 7.3.

| Bug | Cause | What a fix would need |
|---|---|---|
| An untraceable caller's `RWF_NOAPPEND` is ignored, and its `RWF_APPEND` can land at a stale size in a hole | A WRITE has the resolved offset and the flags of the descriptor. | An offset that cannot be the cached size suggests `RWF_NOAPPEND`. But the bounds of that size can be obsolete, and a wrong guess would let an ordinary append overwrite data. Such a write is [now refused](ignored-noappend-flag.md). |
| An untraceable vector of many buffers is split, and an io_uring write above one request can be torn | No request shows that it has a successor, and an application may reuse a queue entry. Joining by the entry [stored another buffer's bytes](../io-uring-requests.md). | EMSGSIZE would fail programs that work today. Holding the write token across the requests of a traceable entry [prevents the tear](torn-ring-calls.md), but not a prefix after a failure. |
| A large `RWF_APPEND` write of an untraceable caller is split: another record was inside it in 48 of 130 io_uring calls | Its requests equal those of an extending write. | A refusal would fail every large sequential write of such callers. |
| With the offset defect, the offset -1 gives EINVAL, or overwrites for an untraceable caller, and an append leaves the old position | The kernel stores the old position, and no reply can change it. | A kernel without the defect |
| With the offset defect, overlapping reads at the end of a file get EINTR, and a large one with an untraceable caller or replaced entries can return wrong bytes | [A continuation equals another entry.](untraceable-ring-continuation.md) | A kernel without the defect |
| After SIGKILL of the daemon, a split write or read returns a short count: 391,136 of 8,388,608 bytes in one run. The write is stored whole. | `fuse_direct_io` drops an error once it has transferred bytes. | The supervisor could acknowledge further WRITEs from a shared record of the call. But the kernel itself fails a request that the dying daemon has read or is copying, and the daemon spends most of such a call there. A read needs the data, which dies with the daemon. No fix is possible; see below. |
| An untraceable `sendfile` has a timeout for each stall, and a path with `..` has none while each request takes under 1 s | Their requests equal those of a loop of calls, which must not fail. | For a traceable path, the end of its system call; see [the earlier attempt](../system-call-deadline.md). |

A call that waits for a kernel lock sends no request, so no reply can end that wait; `test_call_waits_for_an_inode_lock_without_a_request` shows that of the kernel alone.

## The count after SIGKILL

From `fuse_direct_io`, in kernels before and after its rewrite for `fuse_io_args`:

- The loop sends a second request only after the full count for the first, and ends with `res > 0 ? res : err`. So after the first reply, every failure gives a short count. That includes the abort of the connection, which asks no process.
- The first reply cannot acknowledge the whole call, because a count above the size of the request is EIO.
- Old kernels reset `res` after such a count, which would let the supervisor fail a write. The rewritten loop keeps `res`.

A commit at the last request leaves the same short count, and loses the bytes that it reports as written. A read has nothing to commit. Only a request that holds the whole call avoids the bug.

Refusing each split append with EMSGSIZE would keep a repeated append from storing bytes twice. With [that patch](../patches/refuse-split-appends.patch) (base `48b76b02`) and requests of 1 MiB, as before Linux 6.13,
`dd bs=4M oflag=append` and a 2 MiB `write` to a Python file in the mode `"ab"` both failed, and they succeed without it. So it is rejected. `test_split_call_of_a_killed_node_gives_its_full_count_or_an_error` is the expected failure.

## A token between the parts of a write

No request marks the last part, and the kernel sends none if the call ends early, so only a timeout can release the pin. Between two parts,
`fuse_get_user_pages` faults in the caller's buffer. That wait has no bound, and can be one for a READ of the pinned range. So the timeout would still tear a write, only less often.
An untraceable call also has no known end, so each request that may be full would have to pin the rest of the file, and delay every other writer of it.
For a traceable io_uring entry, [a pin on the entry's range](torn-ring-calls.md) is built.
