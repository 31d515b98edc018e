# What io_uring does to a direct I/O file

From Linux 6.13 on, `fuse_direct_read_iter` and `fuse_direct_write_iter` pass every asynchronous request to `fuse_direct_IO`
(`fs/fuse/file.c`); before, only those with `O_DIRECT`. That function advances a local copy of the offset, and never
`ki_pos`. The source was read for 6.12, and the change of 6.13 is inferred from experiments on 7.3.

## Short reads

`__io_read` (`io_uring/rw.c`) repeats a short read for the remaining size, now at the same offset, so a read of 12 bytes from
the file `first` returned `firstfirstfi`. The first remedy answered that READ with end of file. When it guessed wrong, as
after a short `pread`, it invented one.

| Option | Verdict |
|---|---|
| `FUSE_ASYNC_DIO` | On a test file system it returned `first`: the root fix for this case. But the caller is then not blocked, so its registers and iocbs describe some other call. A large write could not be joined, and `RWF_NOAPPEND` could not be seen. A reply can also block; see caller-inspection.md. |
| `REQ_F_NOWAIT`, which ends the repetition | Only the application can set it. `O_NONBLOCK` sets `REQ_F_SUPPORT_NOWAIT` in `io_file_get_flags`, which prevents it. |
| Answer FUSE_POLL, to mark or divert io_uring requests | One buffered write then sent 255 POLL requests, because `io_queue_async` retries through poll before it uses a worker. |
| EAGAIN until a blocking worker takes over | As many retries, and a worker's first attempt cannot be told from its blocking one. |
| Answer the continuation with an error | Chosen. `io_fixup_rw_res` turns any error after a partial result into that result. A wrong guess is a clean failure. |

So the tracker stays, but a mistake no longer gives a wrong result. The error is EINTR, which callers repeat. One trap
remained: with reads of 100 and of 95 bytes in one submission on a 5-byte file, the second takes the record, and the real
continuation is then served. The record therefore stays while an equal entry may be waiting, which shows in the queue's head
and tail, or in link flags.

## Finding the entry

`/proc/PID/fdinfo` of a ring lists only the entries that the kernel has not consumed. The mapping with the offset
`IORING_OFF_SQES` has all, and `process_vm_readv` can read it. An entry stays until the application reuses its slot, so
`RWF_APPEND` and `RWF_NOAPPEND` are now obeyed. If the entry is gone, refusing every write at the cached size would fail
programs with explicit offsets and a small queue. Such a write succeeds if its range has no data, which is checked under the
write token, and otherwise fails with EINTR after the cached size has been raised.

The first version compared the offset with the current lower bound of the cached size. That is wrong: a notification can raise
it after the kernel has chosen the offset. Only the bound at the opening, and at the end of an earlier write, is safe.

## The offset -1

`kiocb_done` stores `ki_pos` in `f_pos` after a successful request, so the position never advances, and a second write overwrote
the first.

| Option | Verdict |
|---|---|
| Seek a duplicate of the descriptor before the reply | `kiocb_done` overwrites it. |
| Seek after the reply | It races with the next request. `ptrace` is no help, because the completion is posted before the thread would stop. |
| Keep the true position in the daemon | `lseek` with `SEEK_SET` or `SEEK_CUR` sends no request (`fuse_file_llseek`). |
| `FUSE_ASYNC_DIO` and a seek | The position did not advance by itself there either. `kiocb_done` is skipped for reads and overwrites, but an extending write still blocks. |
| EINVAL | Chosen |

An append with the offset -1 puts its data in the right place and worked before, so it is not refused. Its position stays a limit.
A replaced entry with the offset -1 looks like an explicit offset. Its first request is right, and the second at the same
position is refused.

## A ring entry is a guess

The daemon used to join a large io_uring write like a system call: it copied the whole buffer that the entry named, after comparing 4 KiB.
But an application may reuse the entry and its iovec array after the submission. With buffers that share a header, a successful write
then stored the bytes of another buffer.

| Option | Verdict |
|---|---|
| Compare the whole first request | Buffers can share any prefix. |
| Commit the copy, and compare the further requests | The wrong bytes are visible by then. |
| Collect the requests, and commit at the last | No request is marked as the last, and the earlier ones would be acknowledged without effect. |
| Refuse every write that may be split | It fails programs that need no atomicity, as it did for callers that cannot be traced. |
| Execute each request by itself, and refuse only an append that may be split | Chosen. Reads are served in the same way. |

The flags still come from the entries whose file and data equal those of the request. Refusing every `RWF_APPEND` at a stale size would fail
most racing appends. A wrong guess needs a replaced entry, another entry with the same bytes for the same file and the opposite flag, and a stale cached size.

Without the size of a call, its start is unknown too, and the continuation of a short call comes at that start. `ContinuationTracker` therefore keeps
the sequence of possibly full requests of each thread, and refuses a request anywhere in the sequence that ended short. The same record covers a
write whose later request fails, and one that ends at `RLIMIT_FSIZE`, which now returns its short count instead of EINVAL.

## The probe

A newer build of 7.3 advances the offset, so a version says nothing, and the tracker gave EINTR to ordinary reads there.

| Option | Verdict |
|---|---|
| A hidden file on the real mount | It needs special cases in the handlers, and applications are served before the result is known. |
| A temporary mount on a directory | A killed daemon leaves it behind. |
| `fsopen` and `fsmount`, never attached | Chosen. It ends with the descriptor table of the probing thread. Every kernel with the offset -1 has these calls. |

Without the defect, a short read is continued at the next offset, as on a local disk, and may then show a later write. That is now allowed,
because only each request is atomic.

## Overwrites of callers that cannot be traced

Such a write at the cached size may be an `RWF_APPEND`, so it may not overwrite data. A writer that followed another node's extensions was
refused every time. Watching the size of its file does not suffice: an append can choose its offset, be preempted, and arrive after the raise.

| Option | Verdict |
|---|---|
| Compare with the current cached size, or wait some time after the raise | The preempted append overwrites an acknowledged one. |
| Test whether the writer holds the inode lock shared, as only an overwrite does | It needs Linux 6.2, and a timeout for the negative answer. |
| `FUSE_NOTIFY_INVAL_ENTRY` with the file as the parent | It relies on the order of a lock and a check in the kernel, and blocks a thread of the daemon. |
| An agent calls `removexattr` after the raise, which takes the inode lock | Chosen. The announcement waits for it only while no request may hold that lock. |

The rejected options of these three sections were judged by reading, and not built.
