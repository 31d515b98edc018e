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
