# The supervisor process

## Problem

Node A mapped a file and read it, A's daemon got SIGSTOP, and node B overwrote the file. After B's write had returned, the mapping and `sendfile`
on A still gave the old bytes. The same held for a daemon that was cut off or killed. `sendfile` at the old end of a file that had grown returned 0.
None of these sends a request, so only a notification helps, and a stopped daemon sends none.

## Getting past locked pages

`invalidate_inode_pages2_range` sleeps uninterruptibly on each locked page, and leaves the pages after it. A stopped daemon nearly always has such a page:
any program that faults during the pause locks one. Each row was built, and run against `tests/system/test_supervisor.py`.

| Design | Result |
|---|---|
| Handle only the READs that the daemon has read | Both tests with a stopped daemon read old data, because the blocking READ is still in the kernel's queue. |
| Also read the queue, and fail every READ in the way | Exact, but after a late renewal three of four programs had died of SIGBUS. `filemap_fault` tries three times, and takes the page lock again before the invalidation wakes. |
| Omit the pages of all unanswered READs | No program dies, but a daemon that was stopped just before its `writev` installs old data. |
| Omit them only before the daemon's last lease check, and fail the others | Chosen. One failure is harmless, since the kernel tries again. |

These were rejected by reading the source.

| Option | Reason |
|---|---|
| Fail the queued requests that are no page READs | A lost RELEASE keeps a lock for ever if the lease is renewed after all. Hence the backlog. |
| Record a READ after `read` returns | A stop takes effect exactly when a system call returns, so that gap is a likely place to stop. With `readv`, the kernel writes the record. |
| `FUSE_NOTIFY_RESEND` | It needs Linux 6.9, and repeats writes too. |
| `posix_fadvise(DONTNEED)`, which skips locked pages | It also skips mapped pages, and needs a descriptor of the file. |
| Abort the connection | The pages stay. On Linux 7.3 a mapping still read its old data after `umount -f`, and notifications then fail with EINVAL. `gyrefs cluster start` therefore no longer uses `MNT_FORCE`. |

## The cached size

| Option | Verdict |
|---|---|
| Leave it | `sendfile` reports a false end of file. |
| Raise it by one byte | Helps only a read at exactly the old end. |
| Raise it, and then always give up the lease | Simple and exact, but a slow failover would expel every node. |
| Raise it to a marker, and correct it like a truncation after a renewal | Chosen. Until the correction, the last page fails, because the kernel ignores a short READ that overlaps a notification, and would show zeros. |

The marker is set only on node ids that are open for reading. An append can take its offset from it, which the correction of the file position repairs.

That append also puts the marker back, because the kernel raises its size to the append's end after the reply. On a loaded machine, `sendfile` beyond the end
once returned three zeros. The first guess was a READ answered short under the marker. In fact it can be answered correctly, between the correction and the append's
reply, and its zeros become data afterwards. The append now records the raised size, drops the pages beyond the end and waits for their readers before it replies.
The correction of the file position now precedes that, because it suspended the reply while the size correction ran; no test showed that second race.

| Experiment | Failures before | After |
|---|---|---|
| `test_size_is_exact_after_a_late_renewal` on two cores with three busy loops | 0 of 18 | 0 of 30 |
| The same, with the reader in `SCHED_IDLE` | 2 of 12 | 0 of 30 |
| `test_size_marker.py`, which holds the append in a page fault until the size is corrected | 9 of 9 | 0 of 24 |

A first version armed the timer once with a lease that had not begun. The supervisor sometimes woke for it, and the daemon then took every size for marked: a program
that was started right after the mount died on its last page in 2 of 300 mounts, and in 0 of 300 after the fix.

### The marker in `lseek`

At a load of 120 on 32 cores, `test_reads_in_progress_continue_through_an_expulsion` got 9222246136947945529 from `lseek(SEEK_END)`. `fuse_file_llseek` sends a GETATTR, and
then reads the cached size. A marker that is written in between makes the kernel drop the reply, or replaces it.

| Option | Verdict |
|---|---|
| A marker that `lseek` rejects | None exists: `fuse_notify_store` takes no negative size, and `vfs_setpos` accepts every other. |
| Wait until `/proc` shows that the thread has run | `/proc/TID/stat` takes a lock that `execve` holds, so a user could block the supervisor. A thread that is preempted for long would still have to be ignored, because the marker must precede the expulsion. |
| `NOTIFY_INVAL_ENTRY` as a barrier, since it takes the inode lock that `lseek` holds | A stalled write holds that lock too, so it needs the same timeout. |
| Keep the reply and the marker one margin apart | Chosen. A lease that runs out is never invalidated later, because the daemon stops these replies one margin earlier. |

`test_seek_end.py` stops the daemon at the `writev` of the reply, and got the marker from the old code.

## The process

| Option | Verdict |
|---|---|
| A thread | Stops with the daemon. |
| The supervisor as the parent | Launchers, systemd and `gyrefs cluster status` would all see the wrong pid. |
| `fork` without `exec` | Possible only before the first thread, so it could not be restarted. |
| A child that executes the same binary | Chosen. With 100 mounts, each supervisor had a proportional set size of 1.0 MiB, and none woke in 12 s. It has one thread, once jemalloc's background thread is off. |

A heartbeat would find a stopped supervisor, but it would kill a slow one in the middle of its work. The daemon runs the same invalidation instead, which also
lets it give up a lease without a handshake. That handshake was a second hole: a node confirmed a requested expulsion first, and invalidated afterwards.

The node's usable lease ends at the margin for all answers, not only for pages. Otherwise an attribute reply within the margin would remove the marker again.

## A write that appeared after its failure

In simulator seed 2, a daemon was killed in an extending write whose log record was durable, but whose report had not reached the metanode. The call failed after a
third of the lease, a `stat` on another node showed the old size, and the replay at 10 s made the write appear. The options were compared by reasoning only.

| Option | Verdict |
|---|---|
| Wait a fixed time | The replay has no upper bound: it needs a leader and a fence. |
| The metanode delays `stat` while a writer is silent | It would need a lease for each writer, and one dead node would stall every `stat` of the file. |
| The replay drops unreported writes | The log does not show whether the call had returned. |
| The supervisor polls the leader, like an expelled node | Chosen. The call now fails after about one lease instead of a third. |

The supervisor loads the configuration only after the death, so an idle one still has one thread and no connection. Each change fails at its own deadline at the
latest; see [late effects](late-effects.md#a-write-whose-report-is-lost). The simulator models both waits, but not that end.
