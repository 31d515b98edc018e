# Cached directory entries after a remote rename

## Problem

`getcwd`, `..` and the links in `/proc` follow the kernel's entries without a request. After another node renamed `run` and
made a new `run`, a job in `run/output` got the path of the new directory, and `../x` opened a file beside the wrong
parent. The first lookup of the new path moves the entry, but only if `__d_unalias` gets the rename mutex without waiting.
Beside a local renamer it failed with ESTALE, in 34 of 100 attempts.

## Options

| Option | Verdict |
|---|---|
| A new node id for a directory in a new parent | Ends the ESTALE, and nothing else: processes inside keep the old entries. |
| Invalidate the entry, so that `getcwd` fails | `getcwd` checks only the last entry, so every cached descendant needs it too. `cd sub` then adds a new one below the old chain, and the path is wrong again. `..` stays wrong. `NOTIFY_INVAL_ENTRY` also waits for the parent's lock. |
| Fail all calls on the old id | Clean, but kills a job whose directory is merely renamed. |
| Make the kernel move the entry before the rename returns | Exact, and keeps working directories and inotify watches. Kept. |

The [agent](node-ids.md) looks up the new name. If that gives ESTALE, it calls `rename` itself, which waits for the locks in
turn, and the daemon confirms the request without doing anything. Repeating the lookup alone would starve, because two local
renamers hand the mutex to each other. For a removed directory, the failing lookup drops the entry.

## Who is told

| Option | Verdict |
|---|---|
| Every node | No state, but each `rmdir` costs 700 calls, and waits for any dead node. |
| Tokens for groups of inodes | Bounded state. Ranks that each make a directory in one parent would all hear of each other's. |
| Revoke a token after the commit | Needs no new message. But the watcher can acquire it again only after the revoke, and misses a second rename in that gap. |
| A shared token for each cached directory, whose holders are listed and called | Kept. The first lookup of a directory on a node costs a token request and a second lookup. The state is proportional to the kernel's own cache. |

The notice carries only candidate names. The watcher asks the cluster where the directory is now, so notices may arrive in
any order, and the same code catches up after an expulsion.

## Two nodes that wait for each other

A kernel holds its rename mutex until its RENAME is answered, and the other node's notice needs that mutex.

The first version let the node with the lower incarnation answer after 20 ms, in the belief that one of two such calls must return
before the other kernel is corrected. The audit counted 641 stale results of `getcwd` in 150 s, for as long as 7 s when the local
rename waited for a dead node. The belief was wrong: a rename can be refused *before* its commit, and the kernel repeats it.

Renames of directories that other nodes watch now take a cluster-wide permit. A RENAME that finds it in use fails with ESTALE, and the
retry waits for the permit at its first request, when the kernel holds no lock. A directory that no other node has looked up needs no
such permit.

The early answer at first remained for `rmdir`, for a rename without a retry or a thread id, and, unnoticed, for a rename whose first watcher appeared
between the listing and the commit. We believed that an early answer to `rmdir` was nearly harmless, because the kernel drops the entry before it
needs a lock. But the one agent then blocked on the parent, and the next notice waited behind it. Tests with three removing nodes, and with two mounts
in their own PID namespaces, both saw a stale path in their first run. No notice is answered early now.

| Case | Option | Verdict |
|---|---|---|
| `rmdir` | Take the permit | Serializes the removals of 700 nodes, and one dead watcher stalls them all. |
| | `NOTIFY_INVAL_ENTRY` or `NOTIFY_DELETE` | Both take the parent's lock first. |
| | An agent for each blocked lookup | A process for each concurrent notice |
| | A thread for the lookup, while the agent polls `getcwd` in the directory | Kept. It waits 5 ms before it polls, so that an unblocked thread has released the mount before the `rmdir` returns. |
| A new watcher | The cluster-wide permit for every rename of a directory | Exact, but serializes the directories that only one node uses. |
| | Pin the directory's own token for writing | Kept. It replaces the first listing. The metanode checks that it moves no other directory. |
| No retry left | Fail at once | Would fail most renames from another PID namespace under contention. |
| | Wait for the permit, and fail only if a notice is blocked meanwhile | Kept |

The last choice gave ESTALE in 1 of 4,141 differential rounds. A lookup of a moved directory had used the retry, and the permit was in use. Such a retry
now waits for the permit too, if `/proc` shows a rename. That round then passed 955 times in a row.

## Messages to the token server

An `rmdir` acquired a watch for its own lookup, and listed the watchers: two round trips, and 1.8 times the duration of `d6dd66b`. Skipping the watch if
`/proc` shows an `rmdir` would keep the listing, and add an inspection to every first lookup. Instead, the creating metanode acquires the token for writing
in the background, and a holder of that mode lists nobody.

Median microseconds of 400 calls, in three alternating runs with disks in memory and a load average near 50 on 32 cores.

| Call | `d6dd66b` | Before | After |
|---|---|---|---|
| `rmdir` by the creator | 658, 669, 498 | 1,067, 982, 1,158 | 729, 622, 801 |
| Rename by the creator | 380, 526, 614 | 1,431, 895, 1,465 | 450, 971, 688 |
| `mkdir` | 905, 791, 606 | 751, 730, 748 | 842, 658, 851 |
| First `stat` on another node | 501, 881, 925 | 753, 598, 720 | 1,204, 1,410, 718 |
| `rmdir` by another node | 3,230, 3,894, 2,063 | 3,625, 3,883, 3,896 | 4,153, 4,081, 4,486 |
| `rmdir` of a directory that another node watches | 1,489, 1,150, 1,066 | 2,370, 2,669, 2,609 | 3,544, 2,360, 3,274 |

The price is in the last three rows. The first other node to look a directory up waits for one more revoke, and a removal starts a thread in the agent.

## A node that is out of the cluster

We planned to let the supervisor invalidate the watched entries before the lease ends, so that `getcwd` fails. It was not built.

| Option | Verdict |
|---|---|
| `NOTIFY_INVAL_ENTRY` for each directory | Waits for the parent's lock, which a call that stalled when the node was cut off holds for 55 s. The supervisor cannot fail that call, because its change might still take effect. |
| Lookups that the supervisor itself fails | Needs no lock, but ends in `d_invalidate` too. A test on a minimal server showed a tmpfs below the directory vanish, and its path resolve in the FUSE mount. A late renewal would cause that without any rename. |
| The same, except above the mount points in `/proc/*/mountinfo` | Misses namespaces without a process, and mounts made through a descriptor meanwhile, and leaves the limit for the others. Every outage above 9 s would also give ENOENT to all jobs, although nothing was renamed. |
| Let the rename wait for the node, or fail | For ever, if the node is dead |

The audit used to discard these results. It now requires a path that was current at some time since the node's fault.

## A daemon without `CAP_DAC_READ_SEARCH`

`open_by_handle_at` needs that capability, which an unprivileged mount lacks, and root in a default container too. Such a node kept every old path.

| Option | Verdict |
|---|---|
| Refuse to mount | Exact, but `d6dd66b` mounts there. |
| A user namespace for the agent | Linux 6.10 relaxes `may_decode_fh` only for directories whose ancestors' owners are mapped, so not below a directory of root. |
| A reserved name that the daemon resolves to a node id | The lookup would move the directory's only entry to that name. |
| Walk the cached path, with replies from the node table | A reply could move an entry back that a local rename has just moved. |
| **Bring the ancestors up to date, and walk the path with real lookups** | Kept. All tests of `test_directory_moves.py` then passed once with the capability removed from every node. |

A removed directory has no path, so the agent cannot poll `getcwd` in it. It waits until its lookup has ended or sleeps for the parent's lock, which comes after the drop.
The name is that of the node table, which a lookup during a concurrent rename of the same directory can have outdated.

## Found by tests

- A thread that polled the old name got ENOENT, and dropped the entry *after* the agent had moved it. `getcwd` then failed
  until the next lookup. The update now waits for such lookups, and looks the directory up again.
- When two nodes renamed `a` to `b` and `b` to `a`, one kernel took the directory for the replaced target, and set `S_DEAD`
  on it. Every lookup inside then gave ENOENT. A directory that the kernel believes replaced or removed now loses its id.
- A lookup during the remote rename can still fail to move the entry. The kernel's one retry is delayed until the agent has
  finished.
- `mkdir`, `mknod`, `link` and `symlink` are not repeated after an ESTALE from their last lookup, so they gave it in place of
  EEXIST, in 2 of 5,744 differential rounds. These calls now get a private id for a directory that the kernel would have to move.
- A rename's source went to the target's name and back between the lookups, so the kernel saw one file under both names, and refused to replace it
  in a sticky directory (1 of 11,720 rounds). The target is now looked up again.
- A rename without a retry waited under the kernel's locks for a permit that a local thread had reserved, probably while that thread waited for those locks.
  It stalled for the permit's 4 s, and gave ESTALE. Local holders now share the permit.
- A rename into a directory that another node had just replaced gave EACCES for ENOENT, because only the removing kernel marks it dead. The target's lookup now checks that.
  The round still failed in 3 of 381 repetitions, probably because the retry of the previous round counted as used. Any request that cannot belong to a rename
  now ends that state. The round then passed 685 of 685 repetitions.

## Found by reading

- A lookup checked its result with further calls before it entered the table, so a notice in between found no node. The check is now part of the loop that
  repeats a lookup after a notice.
- A `watch_directory` call that timed out lost its handle, and kept the token. The handle now releases it when it is destroyed.
- A node that died between its commit and its notices left the watchers stale for good. They now check their directories when any member has ended. That
  costs an attribute read and a lookup for each watched directory, both normally cached.

## Replies that take effect after a notice

In round 19220 of seed 5, a rename that overlapped no other call gave ESTALE. Its node had looked the directory up for the first time during a remote rename, and the thread of that lookup
had waited for a processor. The agent added the entry at the new name, and the thread then moved it back to the old one. The node table had the new location, so nothing corrected it, and
`getcwd` was wrong too. In the same way, the `d_move` of a local rename added an entry again that the notice of a remote `rmdir` had dropped. `test_delayed_entry_replies.py` shows both.

| Option | Verdict |
|---|---|
| Wait for the thread's next request, as after a failed lookup | It may send none, so each notice could cost the timeout of 200 ms. |
| Record these replies like those that change a size, and wait until `/proc` shows that their threads have run | Chosen. The mechanism existed, and such a thread takes no lock on which it would sleep. |

One case remains. If the remote `rmdir` ends before the local rename is answered, the kernel adds the entry as that call returns, and the agent drops it just afterwards. The
`rmdir` cannot wait for the rename, whose notice needs the lock that the `rmdir` holds. It can [before its commit](name-races.md#getcwd-after-a-remote-rmdir).

The round's other ESTALE took two changes during one rename. The source was removed, which failed the kernel's permission check, and the retry found another directory there that was being moved.
That retry now waits for the permit. This cause is inferred from the times of two failed rounds.
