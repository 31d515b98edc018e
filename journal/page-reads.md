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
