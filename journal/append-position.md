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
