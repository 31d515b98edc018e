# Authorization at the metanode

## Problem

With `default_permissions` the kernel checks a call against its cached inode, and the node used to check nothing. Three
things make that cache wrong:

- `fchmod`, `fchown` and `futimens` never refresh it. A former owner could set mode 4777 on a file that root had taken over.
- The kernel drops a reply with attributes if a write ends meanwhile, so an open succeeded after a remote `chmod 600`.
- The check and the change are separate requests. In a sticky directory the kernel checked one file, and the metanode removed
  the file that had replaced it.

Eight tests of `tests/system/test_authorization.py` fail on `d6dd66b` for these reasons and for set-id bits.

## Options

A request has only the file system uid and gid, and the thread id. The difficulty is the rest of the credentials.

| Option | Verdict |
|---|---|
| Drop `default_permissions`, and read `/proc/TID/status` when needed | Not built. It is the only way to end the kernel's wrong refusals, but `/proc` does not describe a caller outside the PID namespace, or under overlayfs, nfsd or an io_uring personality. Those would lose their groups for good. `.` and `..` would need no search permission. |
| Read `/proc` for every request | Not built. The same wrong refusals, and a thread handoff on every call. |
| Decide without `/proc` if the result is the same for all groups and capabilities, and read it otherwise | Not enough alone. Root in a user's directory and every member of a project group would take two attempts for each call. An overlay mount whose caller is root without capabilities would be refused, because `/proc` shows the caller and the kernel uses the mounter. |
| Send the permissions that the kernel has checked, and answer ESTALE if they have changed | Not enough alone. The kernel retries once, and never for a descriptor, so a race would surface as ESTALE. |
| The last two together | Chosen. The kernel's verdict stands while the inode is unchanged. Otherwise the rules decide, with `/proc` if they need it, and with ESTALE only if `/proc` does not describe the caller. |

Median microseconds for a member of a supplementary group in a directory of mode 770, three alternating runs. The load
average was above 50 on 32 cores, so only large differences count.

| Case | `stat` | `mknod` and `unlink` |
|---|---|---|
| `d6dd66b`, six measurements | 235-619 | 988-1,499 |
| Unchanged directory: no read of `/proc` | 392-562 | 1,168-1,310 |
| In the 5 s after a remote `chmod`: a read for each lookup and change | 607-788 | 1,842-3,004 |

The last row is what the third option would cost such a user at all times.

## Which permissions did the kernel check?

The first idea was "those that the node sent last". That is wrong in two ways. The kernel may have dropped that reply. And a
thread may have been checked against the old mode just before another thread fetched the new one, so that its request arrives
with an approval that it never had. A file's node id therefore gives no approval once its permissions have changed elsewhere;
lookups get a new id. A directory keeps its id, and would pay the last row above for ever. Its approvals return after 5 s,
which assumes that no thread stalls that long inside the kernel between its check and its request.

An exact end of that period was considered. `NOTIFY_INVAL_INODE` makes the kernel drop all older replies, but says nothing
about checks that have already passed. The version that each thread has last seen would be exact, but all threads of
another PID namespace have the id 0.

## Wrong guesses and surprises

- The reply to SETATTR is never dropped, so at first it restored the node's approvals. We judged the time until the kernel
  applies it negligible. It is not: with a loop of truncations on the same mount, an open after a remote `chmod 600` succeeded
  within the first 100 attempts. The reply now restores them only if the request itself has made the only change. A version
  number cannot tell that from the identical change made by another node at the same moment.
- We expected the kernel to send a mode computed from its stale copy on chown, write and truncate. With `HANDLE_KILLPRIV_V2`
  it removes the mode from the request. It also skips the ownership check that a local disk makes when chown clears a bit,
  so an approval does not cover that rule.
- `chown(-1, -1)` clears set-id bits on a local disk. Its request is empty, like the one before a `fallocate` on a set-id
  file, so the two are told apart by the caller's system call.
- `fchmod` loses `S_ISGID` in the kernel if the caller is not in the cached group. The bit is restored from the system call.
- A setgid bit without group execute permission is cleared by a write only if the writer is not in the group. The old code
  never cleared it. `fallocate` and `copy_file_range` took "root" for `CAP_FSETID`.
- Root of a user namespace shows all capabilities in `/proc`. Believing them would have given every user root's access in a
  race, and ignoring them would have refused rootless containers. The id maps decide.

## Left

- The kernel's refusal of a new owner's `fchmod` comes from `setattr_prepare`, before any request, and no notification
  carries an owner. It is a clean failure, and `fstat` ends it. A `chown` refreshes the other node ids of its own mount through
  the kernel agent. Other mounts [are told](local-kernel-locks.md#the-cached-owner) if they have the file open.
- At first a write cleared the set-id bits and then wrote, without a lock across both, so an unprivileged write could follow a
  finished `chmod u+s` and keep the bit. Holding the attribute token while the write acquires its data token would invert the token
  order, and a token of its own would cost each writer a round trip. Instead the write compares the cached mode again under its data
  token, and the rare `chmod` that sets such a bit takes that token for the whole file.
