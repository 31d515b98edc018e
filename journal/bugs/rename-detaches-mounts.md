# A remote rename detaches the mounts below its directory

Found by an independent application test, model-labelled. `caab361` has it too. The first fix, `7af040a`, was reverted. A local rename lost mounts in the same way.

One node called `stat run` in a loop, and had a tmpfs below `run`. Another node ran `mv run run.done`. The tmpfs was lost in 5 of 5 runs, within 13 rounds.

A revalidation of the old name got ENOENT between the commit and the agent's move of the entry. The kernel then drops that entry with its mounts, even if it has moved it meanwhile.

## The first attempt

| Reply | Verdict |
|---|---|
| ENOENT after the move | It drops the moved entry. |
| The old id | A caller that has already seen the rename, in a listing or through another node, would find the old name again. |
| EINTR | A program that repeats it would spin if the agent cannot move the entry. |
| **ENOMEM, if the directory still exists and may have a mount** | Tried, as for a lookup that times out |

The request can arrive after the move. `NodeTable` therefore kept the last 16 such locations, and the caller's kernel stack showed whether it revalidated an entry. A later lookup got ENOENT.

The first version exempted the agent, and lost the mount in 6 of 8 runs with a move to another parent. An update that a lookup had started could look up a name that was outdated by then, and the table
lacked the new location until the agent had confirmed it. We changed both at once, and 20 of 20 runs passed.

## Why it was reverted

An independent test of the change, model-labelled, found two regressions. Neither needs a fault, or a mount below the renamed directory.

| Case | Before | With `7af040a` |
|---|---|---|
| ENOMEM from `stat job/tmp` in 100 renames, with an unrelated mount at `other/tmp` | 0 | 27 |
| The same, with only a chroot on another file system that has a mount at `/tmp` | 0 | 32 |
| The same chroot, with renames on the node of the `stat` | 0 | 5 |
| A rename while 64 processes poll a path below it, among 2,600 processes | 0.04 to 0.33 s, median 0.19 s | 0.9 to 9.6 s, median 5.1 s |
| The longest `stat` in that run | 0.46 s | 28.2 s |

After the revert, the same scripts gave no ENOMEM, renames of at most 0.28 s, and a longest `stat` of 0.35 s.

We had made two wrong guesses. The first was that the search for mounts is exact enough. It matches the name against every component of a mount path, and accepts each record whose parent is missing
from the table of a chroot. Until then, such a false match had only changed the errno of a lookup that failed anyway.

The second was that few lookups race with a rename. Each one made up to three scans of `/proc`, in one queue, and the remote rename waited for all of them. That cost is the caller count times the process count.

The old bug needs a mount below a directory that another node renames, whereas the regressions hit ordinary programs.

## The fix

We read `lookup_fast`, `__lookup_slow` and `vfs_rename` (`fs/namei.c`), and `d_invalidate` and `d_splice_alias` (`fs/dcache.c`), of Linux 6.12. A thread holds the entry that it has found, whatever its name becomes.
Only its own id, ENOMEM and EINTR keep that entry. So the reply is still ENOMEM, and `MountGuard` replaces the three weak parts.

| Part | `7af040a` | Now |
|---|---|---|
| Which directory has a mount | Any with a matching name | Each mount path is resolved through the node table and the moves in progress. A record of a chroot counts only if no other table shows its parent. |
| Searches | Up to three for each lookup | All lookups of one move share one. |
| Which lookup may hold the entry | The caller's kernel stack | The kernel sends a GETATTR of the parent before it looks for the entry. If that followed the end of the move, the thread cannot have found it. |

Threads without an id share that record. After a move with a mount and a concurrent lookup, their GETATTR therefore waits for 200 ms, in which the earlier lookups arrive.

| Median rename with 64 pollers and 1,000 further processes, two runs | Seconds |
|---|---|
| Without a fix | 0.016, 0.017 |
| One shared pass over `/proc` | 0.20, 0.22 |
| **The kernel's list of namespaces, if that is complete** | 0.030, 0.023 |

The list needs Linux 6.12 and `CAP_SYS_ADMIN` in the initial namespaces. Other daemons pay the second row, for an exchange and for a rename that races with a lookup.

### Exchanges

The agent's lookup of one name would drop the other directory, so it gets ENOMEM too. The agent then calls `RENAME_EXCHANGE` itself. The kernel refuses that for mount points, and an expelled node can have missed
a longer cycle. In those cases a lookup first moves one entry to a temporary name, which `getcwd` can show for a moment.

### Faults during the work

- A caller without a thread id got a new node id for the new name, so the entry with the mount never moved. That lookup is now refused too. We found this by reading.
- After a local rename had returned, the old name gave ENOMEM in 11 of 12 runs. We guessed that an update had stored an outdated location, and excluded that, to no effect. The cause was a lookup that had read the name
  before the commit, and entered the table after the reply. A local rename now repeats such lookups, as a notice does.

## Left

| Bug | Why |
|---|---|
| ENOMEM for the names of a directory with a mount, during its rename | The old id is right only for a call that began before the commit. |
| `getcwd` gives ENOENT for a moment in a directory without a mount | ENOMEM for every racing lookup would be the more frequent error. |
| A mount in a namespace that the search cannot see is still detached. | The same |

One design would end most cases of all three, and was not built. The renamer tells the watchers before its commit. After the commit, they delay each GETATTR of the parent until the entry has moved, and earlier lookups get the old id.
It cannot be exact. `may_create` and `may_delete` send the same GETATTR under the parent's lock, which the move needs, so the delay needs a timeout. And a first lookup that gets the old id moves the entry back.
It would also delay every path through the parent at each rename.

By reading, a thread without an id still detaches a mount if it is preempted between finding the entry and sending its LOOKUP: for over 200 ms, or across the whole rename if no other lookup meets that.

### Two later trials

| Trial | Result |
|---|---|
| ENOMEM for each racing lookup of a thread without an id | The mount in an invisible namespace followed. But directories without a mount gave ENOMEM, which fails `test_lookup_during_a_rename_ignores_a_chroot_in_another_file_system`. Dropped. |
| After EBUSY, the agent repeats the exchange in a private mount namespace, from which it has detached GyreFS | `test_exchanged_mount_point_has_no_temporary_name` passed in 3 of 3 runs. It needs `CAP_SYS_ADMIN`, and leaves the other causes of a temporary name. Not merged, only because no time was left to test it further. A [variant](exchanged-mount-point-temporary-name.md) was merged later. |

## Tests

`test_mount_follows_a_rename_during_lookups_of_the_old_name` and the tests of exchanges and cycles in `tests/system/test_nested_mounts.py` fail without the fix. `test_lookup_during_a_rename_ignores_unrelated_mounts` fails with `7af040a`.
It had also asserted that no search runs. It now requires none without a concurrent lookup, and at most one for each rename with such lookups.
Zero is impossible there: no request reports a mount, so only a search shows that ENOENT detaches none. The open bugs are in `tests/system/test_known_issues_entries.py`.
