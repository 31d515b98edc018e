# Mounts on entries of GyreFS were detached

## Symptom

Independent tests of the client and of permissions, both model-labelled, lost mounts without any error. Paths then read the covered files.

| Trigger | Frequency |
|---|---|
| Two nodes run `mv job work` at once, with a tmpfs below `work` | 2 of 2 runs, in the first round |
| Another node runs `chmod` on a file that has a bind mount, or truncates it | 12 of 12 |

The testers suspected more triggers. Our tests confirmed `chown`, the lookup of a file that times out, and the lookup of a hard link from another PID namespace.

## Cause

`fuse_dentry_revalidate` (`fs/fuse/dir.c`) declares an entry invalid if the reply has another node id, or any error but ENOMEM and EINTR. `d_invalidate` then detaches
all mounts at or below it. The daemon used both means for entries that still existed: a new id after a remote change, and ESTALE for the target of a rename whose source was gone.

## Fix

| Case | Options | Choice |
|---|---|---|
| A remote change of a file | Search for a mount at each such lookup, or let the agent correct the old id | The agent. It is cheaper than the search, needs no visible namespace, and also keeps the paths in `/proc` and the inotify watches. The search decides only if the agent fails. |
| A rename without its source | Always confirm the target, or only an entry that the kernel had before the lookup of the source | The second. Otherwise EEXIST could name a target that never existed together with the source. |
| A timeout | Confirm the cached entry, EINTR, or ENOMEM | ENOMEM, and only if a mount may exist. A confirmed entry may be outdated, and `O_PATH` sends no later request that could fail. Programs repeat a call after EINTR, so it would never time out. |
| An expulsion during the lookup | | The lookup is repeated. This too comes from reading. |
| A search permission that is revoked after the kernel's check | | The cached entry is confirmed. A local disk does not make that check and the lookup atomic either. We found this by reading; a stress test did not reproduce it. |

A directory without a mount that loses its entry in a timeout is looked up again by the agent, so that `getcwd` works again.

## Hard links

An independent test of this fix, model-labelled, still lost 7 of 8 mounts on a file whose hard link was created and removed during remote `chmod` calls. The table kept one location for each id.
A lookup of the link moved it, and a later one superseded the id, since the link has no mount. The next lookup of the mount point then found no cached entry, and gave the new id.

Each id now keeps its last 64 earlier locations, and a lookup of one of them searches for a mount before it gives another id. The decision is also repeated after a wait for the removal of a link.
A search for the names of all links at each new id was the alternative. It needs the same list, and would keep outdated attributes for names without a mount.

Lookups of over 64 other names evicted the mount point from that list. Without a limit, temporary links would grow it for ever. The first search after such an id has become outdated now puts back each
mount point that no id has. Our first version had no effect: the failed correction had superseded the id already, so no search ran. The case with 70 links of `test_file_mount_outlasts_new_node_id_of_its_hard_link` shows it.

## Cost

The first lookup of a cached file after a remote `chmod`, `chown` or truncation waits for one command of the agent. A search of the mount tables reads two links
for each process, and one table for each namespace. Without the agent, each such lookup makes one.

## Left

The search cannot see a namespace without a process in the daemon's `/proc`. Such a mount is still lost if a lookup by a visible caller times out, or if the agent fails.

## Tests

`tests/system/test_nested_mounts.py`
