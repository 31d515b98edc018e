# A failed asynchronous write removed another node's records, and `ftruncate` gave EPERM

**Found by** two independent client tests, model-labelled, with callers outside the daemon's PID namespace and no fault.

- One process made libaio appends that failed, and another read `security.capability`. 857 of 3,220 synced records of a second node were lost.
- 403 of 500 `ftruncate` calls failed while another process called `stat`.

## Cause

After a failed asynchronous write, `fuse_direct_IO` truncates the file to its cached size, with the request of `ftruncate`. For an untraceable caller, the only sign of a real `ftruncate` was that the
thread's previous request had read `security.capability`. All threads outside the namespace have the id 0, so the requests of others both faked and erased that sign.

## Fix

For the id 0, the size decides. The kernel reads its cached size under the inode lock, as for an append, so a size outside the bounds of an append's offset is a real `ftruncate`.
Any other is obeyed only if the file has exactly that size, which is checked under the write token of the whole file. Otherwise the call fails with EINTR, after the bounds have been narrowed.
SETATTR, FALLOCATE and COPY_FILE_RANGE now raise the lower bound, as WRITE did, so that no sequence of local calls meets that error.

That alone still lost records, in most runs of the new test, because the lower bound was wrong. The kernel applies the reply to a SETATTR unconditionally, and a raise waits for the thread that
has one, but cannot wait for the id 0. The reply then undid the raise: the kernel had 1,120 bytes, and the daemon assumed 1,128. Now the size of such a reply limits the lower bound until the next holder of the inode lock
has been seen, and the raise is then repeated. This also repairs a cached size that stayed too low.

| Attempt or option | Result |
|---|---|
| Each check of `security.capability` approves one truncation of its file within 1 s | Built, and it fixed the EPERM. Dropped: any `getxattr` of the last second would approve the kernel's truncation, so the loss becomes more likely. |
| A flag in the node | `do_truncate` makes the check before it takes the inode lock, and `getxattr` takes none. |
| Refuse the SETATTR that follows a failed WRITE | A bad address fails before any WRITE. |
| Obey on descriptors without `O_DIRECT` | `F_SETFL` sends no request. |

## Cost and remainder

An `ftruncate` that races with another node's size change can get EINTR. The kernel's truncation to the true size updates the modification time. Each SETATTR of the id 0 on a regular file costs an agent command. The `copy_file_range` of an untraceable writer raises the cached size before its reply.

The bounds are those at the arrival of the request. If another node truncates the file, and this node corrects its cached size, between the kernel's read of that size and the arrival, the size can lie outside them, and
is obeyed. That comes from reading, and was not reproduced. Closing it needs the bounds of the whole time since the last holder of the inode lock.

**Tests:** `test_foreign_truncation.py`. Four of its five cases fail without the fix, and the fifth guards against false EINTR.
