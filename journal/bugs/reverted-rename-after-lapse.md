# A directory has the wrong parent after its rename is reverted during a lapse

Found by an independent core test, model-labelled, on `3aeb5b30` with default settings.

A node renamed `queued/job` to `running/job`, and was paused for 7 s between the commit and the reply. Another node renamed the directory back. The first node resumed, and its call succeeded.
After 10 s and a `stat(".")`, a process in `job` got `running/job` from `getcwd`. It read `../marker` from `running`, and created `../result` there.

That happened in 3 of 3 runs in which a third node had the directory open, and in 1 of 2 without one. After a rename to a third name, the paths were right.

## Cause, from the code

`DirectoryTracker::renew_entry` finds that the location in the node table is the true one, and so does not wait for the kernel's rename lock. The repeated RENAME then succeeds,
and both `EntryTracker::rename_entry` and the kernel move the entry. No notice follows, because the second rename has omitted the lapsed node.

## Fix

If the incarnation has changed during a successful RENAME, the agent looks up the moved directories again after the reply, as it does after EIO. If the node learns of its lapse only later, the check of all entries finds the moved one.
That costs one lookup for each such rename.

## Test

`test_directory_has_its_true_parent_after_its_rename_is_reverted_during_a_lapse` fails without the fix. On a machine so slow that the pause precedes the commit, it checks the other order.
