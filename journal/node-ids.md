# Node ids, and the agent that corrects the kernel

## Problem

With node ids equal to inode ids and all cache timeouts at zero, the kernel still decided from old state. It drops a
LOOKUP or GETATTR reply if `attr_version` has advanced since the request began (`fuse_change_attributes_i`), and the end of
every local write advances it. While one local process overwrote a file:

| Call | Result |
|---|---|
| `cp` after a remote append | Short in up to 38 of 50 copies, with exit code 0 |
| `cp` after a remote truncation | 253,952 invented zeros |
| `open` after a remote `chmod 600` | Succeeded |

Without any writer, four nodes that renamed the same source to the same target claimed 570 of 1,000 tasks twice.

## A new id, or a corrected inode

| Option | Verdict |
|---|---|
| Raise the size in OPEN with `NOTIFY_STORE` | Ends short copies. Kept. No notification lowers a size or sets a mode. |
| `NOTIFY_INVAL_INODE` before the reply | Advances `attr_version`, so the kernel drops the very reply that carries the correction. |
| A new node id after a remote change of the permissions, or a shrink | Exact for every call by path, and costs no message. Kept. It does nothing for open descriptors, and directories and FIFOs cannot have it. |
| Fail page READs past the end on the old id | Safe, but `sendfile` on an open descriptor would fail for good after a remote truncation, which worked before while nothing raced. Kept only for the moment of the race. |
| Let the short READ shrink the size (`fuse_read_update_size`) while no write is in flight | The shrink is dropped by the same version check, for instance by the invalidation for the write that follows `O_TRUNC`. The daemon cannot see when the reader samples the version. |
| The daemon causes a request itself, and checks the outcome with `AT_STATX_DONT_SYNC` | Exact for open descriptors and directories. Kept: the *agent*. |

A counter in the inode, `permission_version`, orders replies. The change time was the first idea, but it does not rise
if the changing node's clock is behind, and a change that looks old would be ignored for ever.

## How the agent reaches an inode

| Option | Verdict |
|---|---|
| A reserved name in the root | `lookup_slow` takes the root's lock. Two nodes that each create with `O_TRUNC` in the root would wait for each other's agent. For a directory it would also move the entry. |
| The real path | A superseded id has none, and a mount below the path leads into another file system. |
| `open_by_handle_at` | `fuse_get_dentry` finds a cached inode by node id without export support, a request or a lock. Kept. It needs `CAP_DAC_READ_SEARCH`. |

The agent is a process. A thread that waits for its own daemon sleeps through SIGSTOP and SIGKILL, so the process would
neither finish stopping nor exit. It enters the mount for each command, because a lasting descriptor makes `umount` fail.
Its GETATTR is answered from the table: a `stat` in the cluster waits for size announcements, which wait for the agent.

## Replies that the kernel applies late

The replies to SETATTR, CREATE and LINK replace the size without a version check, and that to WRITE raises it. The calling
thread applies them when it runs next, possibly after a correction. A differential test caught one: a local `ftruncate`
undid the announcement of a remote append.

| Option | Verdict |
|---|---|
| Wait a fixed 100 ms after such a reply | Wrong for a starved thread, and slow for `ftruncate`, barrier, `write` |
| Let the agent take the inode lock | Deadlocks: an extending write holds it while it waits for the other node's agent |
| Wait for the thread's next request, or until `/proc` shows that it has blocked or used two ticks | Kept. The reply wakes the thread before `write` on the device returns, so any later sleep follows the update. |

`ATOMIC_O_TRUNC` was turned off for the same reason. With it, the kernel sets the size to 0 twice after OPEN, with a request
between the two. Without it, the truncation is an ordinary SETATTR.

## The skipped rename

`vfs_rename` returns 0 if source and target are one inode, and `RENAME_NOREPLACE` fails if the target exists. Both follow
from two lookups, between which another node can rename the source.

| Option | Verdict |
|---|---|
| A new id when the name changes | Needs an exception for FIFOs and directories, which then stay wrong. With hard links, a remote unlink and rename between the lookups defeats it. |
| An id for each name | Exact and stateless, but hard links on one node stop sharing inotify, ETXTBSY and pipes. |
| Recognize the second lookup, and check the source again | Kept. Every other lookup follows a GETATTR for its permission check, so two adjacent lookups by one thread are a rename. |

The answer to that second lookup took three attempts, each corrected by the differential test.

1. A private id for the target, so that the kernel sends RENAME. Two real hard links then got the permission checks that
   a local disk skips (EPERM for 0), and `RENAME_NOREPLACE` still gave EEXIST for ENOENT.
2. ENOENT for the target if the source is gone. The kernel then checked the sticky bit against the vanished source: EPERM
   for ENOENT, in 1 of 450 rounds.
3. ESTALE, upon which the kernel starts again and finds no source. It retries only once, so a thread that has just had
   a retry gets ENOENT as in 2. An absent target needs the same check, unless the caller is root.

Threads of another PID namespace all have the id 0. For them a changed name gives a new id.

## Result

The three cases above and the double claims went to 0, for files, directories, FIFOs and hard links
(`tests/system/test_node_ids.py`). A mount on which no other node changes anything never starts an agent.
