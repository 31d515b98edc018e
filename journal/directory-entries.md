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
permit. The early answer remains for notices without one:

- `rmdir`, which would otherwise be serialized across 700 nodes. The kernel drops the entry before it needs a lock, so only a further
  notice behind that one is late.
- A rename whose one retry is used up, or whose thread has no id. `unserialized_rename_count` counts those.

## Found by tests

- A thread that polled the old name got ENOENT, and dropped the entry *after* the agent had moved it. `getcwd` then failed
  until the next lookup. The update now waits for such lookups, and looks the directory up again.
- When two nodes renamed `a` to `b` and `b` to `a`, one kernel took the directory for the replaced target, and set `S_DEAD`
  on it. Every lookup inside then gave ENOENT. A directory that the kernel believes replaced or removed now loses its id.
- A lookup during the remote rename can still fail to move the entry. The kernel's one retry is delayed until the agent has
  finished.
- `mkdir`, `mknod`, `link` and `symlink` are not repeated after an ESTALE from their last lookup, so they gave it in place of
  EEXIST, in 2 of 5,744 differential rounds. These calls now get a private id for a directory that the kernel would have to move.
