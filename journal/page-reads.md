# Page reads that block a notification

## Problem

A READ that fills the page cache keeps its pages locked. `NOTIFY_INVAL_INODE` and `NOTIFY_STORE` sleep on such a page, and the READ may wait
for the token or the announcement that sent them. The first design broke that cycle by answering the READ without a token. That left two holes:

- The answer could not wait for the announcement of its size. The audit saw `sendfile` show an append while io_uring on another node still
  stopped at the old size, once in 190,951 calls. With a paused watcher, `test_size_announcements.py` gets it every time.
- Its pages were visible, without a token, until the next invalidation.

## Options

Only the last was built. The others were rejected by reading Linux 6.12 and 7.x.

| Option | Verdict |
|---|---|
| Answer with the announced size only | The kernel has already raised its size, and shows the rest of the page as zeros. |
| Fail the READ | A program that copies a small growing file meets this at most announcements. |
| Raise the size with a store of 0 bytes, which locks no page | `fuse_write_update_attr` ignores a length of 0. |
| Store at an offset that wraps around, onto a page that no READ can have | Recent kernels refuse the offset. |
| Keep the read without a token, and let it wait for the announcement | Its data would be as old as the wait, up to a lease period. A lowering of the size would need a second kind of read. |
| Take a notifier thread in the state D for proof that the size is raised | It can also sleep on `mmap_lock` before the raise. |
| **Never wait for a locked page** | Chosen. It deleted `read_without_token`. |

A locked page has no data, so an invalidation can omit it, if the READ starts again afterwards. The supervisor already worked that way. Both
kinds of size change store the size before they lock a page, so a `statx` with `AT_STATX_DONT_SYNC` by a second agent proves them done.

## What the design needed

| Finding | Remedy |
|---|---|
| Under a continuous writer, every attempt of a READ would be restarted. | An invalidation first waits for a running READ: 1 ms, doubled with each restart. |
| Read-ahead can lock pages for which it has sent no READ yet. | After 50 ms, READs of several pages are failed. The kernel ignores that error, and reads the pages one by one. |
| A cached last page shows zeros up to a new size without any request. | A raise first invalidates the cached bytes beyond the old size. By reasoning: the test for it also passes on the old code. |
| A blocked `truncate_pagecache` zeroes the end of a page after a READ has filled it with newer data. | That READ fails. It takes a truncation and an extension during one READ. |
| A blocked agent would delay the correction of other files, which can close a cycle across two nodes. | `AgentPool` starts another after 20 ms. |

The same proof lets a READ at the end of a truncated file wait for the lower size, where it used to fail. A program therefore no longer dies
on its last page after a late renewal.

## The page that a raise leaves

The failed store leaves an empty page at its offset: 100 pages after 100 extensions. Invalidating it would make the kernel drop concurrent
GETATTR replies. But a store may be up to 2 GiB long, and fails at its first page. It now starts at a multiple of 1 GiB, and leaves one page.
Readers at the end of a file then no longer block it either.

## Announcements of a dead node

| Option | Verdict |
|---|---|
| Recovery announces the files in the write log | The announcement recalls delegations, and so waits for the end of that same recovery (I12). It also misses truncations and appends. |
| The metanode announces after each batch | It may be the node that died. |
| Watchers refresh the files whose metanode died | A truncation moves the role without their knowledge. |
| **Every watcher refreshes all its files after each recovery** | Chosen. It costs one `stat` for each open file, also after an unmount. A read or a lock grant that comes first does the refresh itself. |

Between the death and the recovery, an asynchronous read at the old end still returns 0. `fuse_direct_IO` and `filemap_splice_read` decide that
from the cached size, so the daemon can neither delay nor fail it, and no living node knows of the write.

## Short counts of a split call

A local disk returns a short count after an error, and has then transferred exactly those bytes. That allows our short reads, but not a short
write that has taken effect as a whole. A shutdown now answers the remaining requests of such writes. After SIGKILL nobody can answer, and
`fuse_direct_io` prefers the count to the error. Committing at the last request instead would report bytes that were never written.
`test_count_of_a_split_write_whose_node_stops` shows both cases.

## A thread that holds a short page

`filemap_splice_read` takes a page and then reads the size. If the size rises in between, it returns the zeros after the old end. The daemon waited for the
threads whose READ it had seen, but a thread that finds the page cached sends nothing.

The race did not reproduce on the development machine, which runs with `preempt=none`: 0 in 700,000 rounds of 16 calls. Nor did it in a guest with Linux 6.12.100 and
`preempt=full`, with 16 readers on one processor, because each blocks on the dropped page at once and so lets the next one run. With 12 readers and 12 busy loops
on that processor, 150 appends gave zeros 5 times. With the barrier below they gave none. Debian's later 6.12 kernels read such files with `copy_splice_read`, and
kernels before 6.5 through `read_iter`, so neither uses the page.

| Option | Verdict |
|---|---|
| Store the new bytes in the page first | `fuse_notify_store` raises the size before it copies. Also, `mmap` removes the page from the cache without a request, and no store reaches it then. |
| Drop the short page as soon as its reader has run | Another thread can take it before the drop. |
| Make the held page fail | `page_cache_pipe_buf_confirm` fails only a page that is not up to date, and no notification clears that flag. |
| Prove with `POSIX_FADV_DONTNEED` that nobody holds the page | It sees only a page that is still in the cache, and a pipe holds one for any time. |
| Wait for every runnable thread of the machine that has the file open | Built first. Reading `/proc` for 1,700 threads takes 42 ms of CPU time. At a load of 90 on 32 cores, 400 appends under two `sendfile` readers took 140 s. |
| The same, only for processes whose CPU clock has advanced | A quarter of the threads on that machine, and the clock omits the current time slice. |
| The same, and delay the next READ so that appends pass in batches | Two watchers can alternate, and then block the writer all the time. |
| **Search the descendants of the threads that have used the file, and the whole machine only if one of those has closed it or ended** | Chosen. The same test took 3.2 s at a load of 50. |

A descriptor leaves the tree of its opener in two ways. A parent ends, which sends a FLUSH from a thread that then no longer has the file. Or it is passed through a socket, after which
the sender normally closes it. Both lead to the full search. Only a file whose short page is cached pays anything, so a reader that uses `read` does not.

The test's first version failed in 4 of about 600 appends. The proof that a thread has run was two clock ticks, but the user and the system time are rounded
down separately, so their sum can rise by two within microseconds. It now takes two ticks of one kind.

Mappings need no barrier, because a fault locks the page and checks that it is still in the cache.

These cases remained. Several were reproduced later: see [waits without a timeout](waits-without-timeout.md).

- A thread gets no processor for 4 s. The writer cannot wait without limit (P5).
- The descriptor was passed to a process that has sent no request for it, and the sender keeps its own. The full search would cover that, at the cost above.
- The thread is invisible in the daemon's `/proc`, or another thread has closed its descriptor during the call.
- The thread that sent the READ sleeps for the page's lock, because the thread that removes the page was preempted while it held that lock.
- The supervisor raises the size to its marker without the barrier.

## A reply that changes the size

Any reply whose size differs from the kernel's makes its thread call `truncate_pagecache`, which waits for the last page and zeroes its rest. That was handled
for truncations, by one mechanism for pending READs and one for later ones. They are now one check of the unapplied reply.

Writing that rule showed that a `stat` which overtakes its own node's announcement is such a reply too. A test with plain appends, `stat` and `splice` got zeros in 3 of 6
runs. Failing the READ would have given EIO without any truncation. So the size is raised before the reply to `stat`, a lookup and an extending truncation, which then changes nothing.

## Copies at an obsolete size

An append that took the offset 20 before a truncation to 15 raises the kernel's size to 22 as it returns. A copy that starts before the correction ends at 22, also
if the file has grown from 17 to 30 meanwhile. A deferred correction leaves an obsolete size in the same way.

| Option | Verdict |
|---|---|
| Fail the append | It can precede the truncation, and has then taken effect. |
| Let the truncation wait for the append | The append waits for the announcement of that truncation. |
| Refuse any copy that was cut while the size was obsolete | A file that keeps growing would fail every repetition. |
| **Correct the size in the READ; refuse a `copy_file_range` that was cut at a recorded obsolete size** | Chosen. `splice` reads the size after its READ, so it is exact. `generic_copy_file_checks` cuts the length before the request, and the reply cannot exceed it, so that call gets EINTR. |

The test blocks the append in a page fault between its offset and its WRITE. That found a worse fault: if the WRITE arrived after the truncation had been announced, the daemon took 22
for the size of the file, and never corrected it. It now compares the kernel's end with the append's real end.

## Cost without page-cache readers

3,000 appends of 64 bytes through `O_RDWR`, with a reader on another mount that calls `fstat` and `pread` every 10 ms. The runs alternated at a load of 87 on 32 cores. The
second build has all the changes above and those of [timed-out extensions](timed-out-extensions.md), but also unrelated ones. It ran no barrier.

| | Appends per second | CPU time of both nodes for each, µs |
|---|---|---|
| `0399850` | 671, 678, 703 | 837, 823, 893 |
| After | 700, 770, 762 | 877, 813, 837 |

## Growth during the raise before a reply

In round 16959 of seed 4, `sendfile` returned 11 appended bytes and 3 zeros during a local `O_TRUNC`. A local disk cannot do that, because a truncation to 0 zeroes no
part of a page. We first suspected `O_TRUNC` itself, but any SETATTR did it. The daemon raised the kernel's size to 11, the file grew to 14 meanwhile, and the reply carried 14.
So the reply raised the size without the invalidation and the barrier. A reply to LINK was not preceded by a raise at all.

The existing test had one appender, whose next append waits for the raise. With two appending nodes, `utime` and `link` each gave zeros in 2 of 2 runs.

| Option | Verdict |
|---|---|
| Repeat the raise until the size is stable | Several appenders can delay a `chmod` without limit. |
| Reply with the size that has been raised, and leave the rest to its announcement | Chosen. LOOKUP already did that, and all three now share `prepare_size_reply`. |

By reading, a reply could also lower the size unnoticed: the check for a blocked truncation knew only `truncate` and `ftruncate`, not `open`, nor a `chmod` during a remote truncation. It
now applies to each such reply. That has no test. The reply to a CREATE that finds an existing file which is open on this mount can still raise the size. That was not reproduced.
