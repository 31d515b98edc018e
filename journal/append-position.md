# The file position after an append

## Problem

`generic_write_checks` sets `ki_pos` to the kernel's cached size, `fuse_direct_io` adds the reply's byte count, and `ksys_write`
stores the sum in `f_pos`. If another node has appended, the data goes elsewhere, and `tell()` names another record: 5,984
to 5,996 of 6,000 positions on a test file system with two mounts.

## Options

| Option | Verdict |
|---|---|
| A larger byte count in the reply | `fuse_send_write` rejects it. |
| Raise the cached size before the reply | The offset has been chosen. No request precedes that in `fuse_direct_write_iter`. |
| Raise it, and make the kernel restart the call | `fuse_dev_do_write` rejects ERESTARTSYS. EINTR would fail `echo >> log`. |
| Tell every appending mount of every append | A message for each mount and commit, and races stay wrong. |
| `FOPEN_STREAM`, so that `lseek` fails | Breaks `tell()` on one node too. |
| Seek a duplicate (`pidfd_getfd`) after the reply | Races with the caller. Queuing on `f_pos_lock` does not help: the caller can take the mutex first, and takes none if it is the only user. |
| The same, while `PTRACE_INTERRUPT` stops the caller as it leaves the call | 0 of 6,000 wrong in three runs, and no message. The median append there went from 13 us to 86 to 132 us. Chosen at first, and [removed](#removal). |

The drawbacks are those of `ptrace`. A debugger that attaches during a correction gets EPERM, a process that is already traced
is not corrected, security monitors may log the attachments, and a daemon that is paused during one keeps that thread stopped.

## Details that matter

- The seek takes `f_pos_lock`, and so waits for other threads' writes to the same open file, each of which waits for its own
  correction. With 8 threads for each user, 9 processes that share a descriptor would deadlock. There is a thread for each caller.
- Corrections of one open file can overtake each other. They share one target, and each reads it under a mutex.
- The duplicate is closed before the detach. Otherwise the application's `close` would not be the last, and an `exec` or an
  unmount just after it could fail. That costs a FLUSH.

## Cost

Alternating runs without and with corrections, disks in memory, load average 50 to 68 on 32 cores.

| Measure | Without | With |
|---|---|---|
| Forecast checkpoint, 8 mounts, MB/s | 1,119, 962, 863, 1,123 | 1,021, 908, 915, 1,263 |
| Appends per second, 8 mounts, median of 7 | 5,527 | 4,924 |
| The same, 32 mounts | 6,977 | 6,186 |
| CPU time for one append, 128 mounts, us | 434, 495, 478 | 664, 682, 688 |

Where hundreds of mounts append and the CPUs are the limit, that takes a third of the rate. `0846c1b` therefore skipped the correction
for a file with 64 appends in one commit. That was removed again: it made the position wrong exactly under load, and each
node of the real job appends about 12 times a second, on its own CPUs.

## Removal

The correction did more harm than the wrong position. Between its check of the descriptor and its `pidfd_getfd`, a program could redirect that
descriptor, and the daemon then sought an unrelated file: 20 of 849 redirections left NUL bytes in files on ext4. It also overrode another thread's `lseek`, gave sibling
threads EINTR, and deadlocked `execve` for 55 s. `8f8e13f` has the code.

The daemon now only raises the cached size after each append, also for `O_WRONLY`. That costs one notification if another node has appended, and none otherwise.
My first version changed nothing, because the node reports sizes to the adapter only for files that it reads. The adapter now records the end of the append itself.
It does not lower the size after a remote truncation: the kernel raises it again when it applies the reply.

The audit compared every position with the end of its record. It now checks that the position is at most that end, and at least the end of the descriptor's
previous record plus the length. Both bounds are equal for a lone appender.

## Passthrough

With `FOPEN_PASSTHROUGH` (Linux 6.9), `backing_file_write_iter` calls `file_remove_privs` before it writes to the backing file. That sends a GETXATTR, which is the only request that can precede the kernel's choice of
the offset. If the backing file is on a second FUSE mount of the same daemon, the daemon can raise that mount's cached size there. A first, model-labelled trial had 0 of 500 positions wrong, but it let no other node append between the GETXATTR and the WRITE.

[The trial](patches/append-passthrough-trial.patch) (base `3aeb5b30`) is a minimal server with both mounts. It stores an append at its WRITE (*late*), or at the GETXATTR (*early*), as a daemon could from the caller's memory.
Three runs on Linux 7.3 gave equal results. Bold ones are wrong results that today's direct path lacks.

| Check | Direct | Late commit | Early commit |
|---|---|---|---|
| Wrong positions, if another node appends before the call and after the GETXATTR | 100 of 100 | 100 of 100 | 0 of 100 |
| The same with `FUSE_HANDLE_KILLPRIV_V2`, which GyreFS sets | 100 of 100 | 100 of 100 | 99 of 100: only the first write sends a GETXATTR |
| An append at `RLIMIT_FSIZE` | EFBIG, not stored | EFBIG, not stored | **EFBIG, stored** |
| `F_SETFL` clears `O_APPEND`, then a `write` of 40 bytes at position 0 of 100 | Data at 0, position 40 | **Data at 100, position 140** | **The same** |
| The position after `RWF_NOAPPEND` | 40 | 40 | 40 |
| `mmap` of a read-only descriptor, after another `open` has used `O_APPEND` | Succeeds | **ENODEV** | **ENODEV** |
| An `O_APPEND` open while the file is mapped | Succeeds | Succeeds | Succeeds |
| The connection is aborted after the commit | ECONNABORTED, stored | ECONNABORTED, stored | **ENOTCONN, stored** |

So passthrough is not built. Only the early commit is exact, and it stores the data of calls that then fail. A daemon could repeat the check of `RLIMIT_FSIZE`, and could store the write after `F_SETFL` at the right offset. It could not correct that write's position,
because the backing file keeps the flags of its `open`. It could not prevent the ENODEV either, which would fail any reader that maps a log. We had also expected `RWF_NOAPPEND` to be ignored, and that guess was wrong.

The position near 2^63 during a late lease, the SIGXFSZ that this marker causes, and the [append that is cut after a truncation](bugs/append-cut-after-remote-truncation.md#open) have the same cause: `generic_write_checks` uses the cached size before any request.
Passthrough was the remaining candidate for them too. An unanswered FSYNC, which holds the inode lock while the marker is set, was not built: a paused daemon cannot start one, and the calls behind it would have no request that can time out.
