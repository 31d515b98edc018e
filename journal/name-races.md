# Races on names

Four results that no local disk gives had been documented as limits. All figures are from one machine with 32 cores and a load
average of 40 to 65.

| Result | `8f8e13f` | After |
|---|---|---|
| ENOENT from `link`, with 2 to 4 processes that add and remove links of one file | 204 of 7,392 | 0 of 8,053 |
| The same, with 6 processes on two mounts | 16 of 2,355 | 0 of 2,320 |
| A path from `getcwd` after a remote `rmdir` that raced with a local rename | 204 of 857, for up to 26 ms | 0 of 1,130 |
| ESTALE from directory renames on four nodes, with pauses of 1.5 to 13 s | 3 of 6,405 | 0 of 5,786 |
| A program that was overwritten while its node was paused | Continued with the new bytes | SIGBUS |

## ENOENT of link

The kernel decrements its cached link count after the reply to UNLINK, or to a RENAME that replaces a file. A concurrent LOOKUP or GETATTR
could store the lower count first. `vfs_link` then found 0, and failed without a request.

| Option | Verdict |
|---|---|
| Report a higher count during a removal | `stat` shows the count of the same reply. |
| A new node id after each removal | A `link` that waits for the inode lock has the old id already. |
| Delay the replies with the count 1 until the decrement | Tried first. No failure with 2 processes, but 41 of 2,337 with 4: a count that is too low by one reaches 0 with the next queued UNLINK. |
| Delay every reply about that file until the decrement | Chosen. The kernel then drops the reply, and `stat` still gets its values. The wait is the existing one for unapplied replies. |

The agent must not wait, so the node table keeps the higher count meanwhile. If another node adds a link during the removal of the last one that the
kernel knows, the count reaches 0 without any early reply. The other name then gets a new id.

Inferred and not reproduced: the kernel may drop the lookups of both `unlink` and `link` in favour of a reply that precedes a remote `link`. FIFOs and sockets
get no new id, and the removal of a thread without an id can be attributed to no node.

## getcwd after a remote rmdir

`d_move` hashes the entry again when a RENAME is answered, even if the notice of an `rmdir` has dropped it.

| Option | Verdict |
|---|---|
| The notice waits for the rename, and a rename's notice is skipped for a removed directory | Still a cycle for `RENAME_EXCHANGE`, whose other directory needs the lock that the `rmdir` holds |
| Answer the committed RENAME with ESTALE, and fake a retry without effect | The retry may be used already. |
| The cluster-wide permit for every watched `rmdir` | Serializes the removals of all nodes. |
| The rename pins a token of the directory. Only an `rmdir` that finds it pinned waits for the permit, before its commit and without locks. | Chosen |

The price is one token request for the rename or `rmdir` of a watched directory. Median microseconds of 200 calls, in three alternating runs:

| Call | `8f8e13f` | After |
|---|---|---|
| Rename, no watcher | 962, 1,225, 1,210 | 1,279, 1,275, 1,137 |
| `rmdir`, no watcher | 656, 828, 785 | 839, 844, 769 |
| Rename, one watcher | 2,875, 2,801, 2,994 | 3,396, 2,935, 2,983 |
| `rmdir`, one watcher | 2,640, 2,981, 3,005 | 3,266, 3,066, 2,978 |

## ESTALE of a directory rename

We had blamed the 1 s for which a retry counts as used. A longer time would not help: a retried RENAME without the permit holds the kernel's locks, and
has to fail once a notice needs them. So the retry must never arrive without the permit. It could in four ways.

| Cause | Remedy |
|---|---|
| The permit expired after 4 s, while a recovery stalled the lookups of the retry. | It no longer expires. The task that polls `/proc` releases it after 200 checks at which the thread was not waiting. |
| The wait ended after 15 s with a blocked notice, in case the thread held a lock. | It continues if `/proc` shows a rename or an `rmdir`, whose first request precedes its locks. |
| An expulsion failed the wait. | It starts again in the next incarnation. |
| An expulsion ended a permit that was reserved. | EIO, as for every call that an expulsion interrupts |

## An overwritten program

An expelled node loses its claims, so other nodes can write the file of its running program. Renewing the claim found only writers that still had the file open.

| Evidence of a write | Verdict |
|---|---|
| The change time, or the generation | `chmod`, `link` or `touch` would kill the program at the next expulsion. |
| The modification time and the size | Misses a writer that restores the time. |
| The modification time without the effects of `utimes` | Chosen. `utimes` stores the time that it replaces, and the next write clears that field. |

Failing the program's own handle is not enough, because a second execution would fill the pages that the first one maps. The node id is therefore retired.
