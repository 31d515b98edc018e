# The refresh of open inodes after a lapse

## Problem

Two layers resumed, and disagreed. `Node::run` repeated an operation inside a FUSE handler that had passed the wait of `FileReopener` before the lapse.
That wait also blocked releases and ignored interrupts. Its job ran once for each descriptor, and omitted write-only files. Independent tests, model-labelled, found these effects:

| Effect | Entry |
|---|---|
| `lseek(SEEK_END)` returned about 2^63 | [seek-end-after-a-lapse](bugs/seek-end-after-a-lapse.md) |
| 128 ranks stalled for 49 s, and some got SIGBUS | [lapse-of-a-node-with-many-ranks](bugs/lapse-of-a-node-with-many-ranks.md) |
| A cut append, and a false EPERM | [write-only-file-after-a-lapse](bugs/write-only-file-after-a-lapse.md) |
| Killed processes did not exit | [lost-interrupts-of-lock-waits](bugs/lost-interrupts-of-lock-waits.md) |
| A lock outlived its process | [lock-release-waits-for-reopening](bugs/lock-release-waits-for-reopening.md) |
| `tar` omitted attributes | [tar-omits-attributes-after-an-expulsion](bugs/tar-omits-attributes-after-an-expulsion.md) |

No simulated test runs `RequestServer`, and nearly all system tests set `expulsion_timeout = 0`.

## Decision

One table, `classify_request`, says for each opcode whether it is repeated, waits, or does neither ([lapses](../docs/internals/lapses.md#refresh-of-the-open-inodes)).
`RequestServer` asserts that no query is answered while its inode awaits a refresh.

These options were rejected from reading, without a measurement:

| Option | Reason |
|---|---|
| Refresh all inodes before `Node` restarts any call | The refresh needs calls itself, and one inode with a dead writer would stall all others, and the releases. |
| A change waits after its handler | Most handlers record their reply as unapplied, and must not be suspended afterwards. So the wait is in `HandlerContext::run`, between the commit and the preparation of the reply. |
| Repeat a direct READ that has succeeded | It has stored the data for the further requests of its call, and its reply uses nothing that the kernel has cached. |
| The refresh waits for the correction of the kernel's size | The kernel drops the agent's replies during a truncation, and that SETATTR waits for the refresh. |
| A page READ that awaits the refresh gets no grace period | With one invalidation for each inode, that period is 1 ms unless the READ has been restarted before. |
| A larger list of unmatched interrupts | Any bound loses one. The kernel repeats an INTERRUPT after EAGAIN. |

## Result

128 ranks on one mount repeated the 33 operations of `rank_operations.py` through three pauses in a row, with the default lease, on 32 cores at a load average of about 125.
No call failed. These are the times from the second and the third resumption until every rank had finished a further iteration:

| Open files | Time | Refreshes in three lapses |
|---|---|---|
| 15,100 descriptors of one file, and three inodes for each rank | 1.1 s, 0.8 s | 1,158 |
| 15,100 different files, and the same | 2.9 s, 3.1 s | 46,467 |

With different files, the resumption itself took about 2 s more.

## Cost

A write-only file needs one more query of its attributes in each incarnation, and its writes wait for that. Each request has an entry in a hash table, and each
operation of a handler one more coroutine frame.
