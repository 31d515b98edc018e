# The old name of a renamed directory gives ENOMEM after the rename has returned

Found by CI, in one run of `11e1c2d2` at a load of about 120. In `test_mount_follows_a_rename_during_lookups_of_the_old_name`, the renaming thread got ENOMEM in place of ENOENT from `stat` of the old name.
The bug came with the [protection of nested mounts](rename-detaches-mounts.md#the-fix), so `caab361` does not have it.

## Cause

After a local rename, a GETATTR of the old parent waits for up to 200 ms until the renaming thread has applied its reply. After a timeout, the caller's next lookup overlaps the move.
But `MountGuard::begin_path_step` waited for every unapplied reply of the directory, including the LOOKUP replies of other threads. A delay in that wait thus made a finished rename look unapplied.

With 16 parallel runs on two processors, 4 failed. An instrumented build showed that timeout in the renaming thread before each failure, with no RENAME reply left.
Two of them had a LOOKUP reply left. In the other two, the list was empty by the time of the timeout.

## Fix

The reply to a RENAME has its own effect, `SizeEffect::kRename`, and the GETATTR waits only for that. A LOOKUP moves an entry only under the parent's lock, which the rename has taken since.
The agent still waits for both kinds of replies.

The same load then gave no failure in 48 runs. The first guess was right, and the work took about 15 minutes.
The `pid_namespace` case does not reach this wait. At that load, it still [loses the mount](delayed-rename-detaches-mount.md#open): in 7 of 32 runs with the fix, and in 5 without. Another 13 or so of each exceeded our limit of 55 s.

## Test

`ConcurrentExchangeTest.UnappliedLookupDoesNotExtendAnAppliedExchange` fails without the fix.
