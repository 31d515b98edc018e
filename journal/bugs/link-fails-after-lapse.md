# A link that has taken effect gives EIO after a lapse (open)

Found by an independent core test, model-labelled, on `3aeb5b30` with default settings.

A node called `link`, and was paused for 7 s between the commit and the reply. Another node saw the new name, and removed both names. The first node resumed without an expulsion, and `link` gave EIO.
It succeeded if only the new name was removed. With 16 linking threads and three pauses, the error appeared in 2 of 3 runs.

## Cause, from the code

If the inode is deleted, `DirectoryClient::link` returns a record whose mode is `CachedInode::type`. The inode cache of a new incarnation is empty, so that is 0. The kernel refuses a reply without a file type with EIO.

## Suggested fix

Take the type from the `KernelNode` of the source, or keep it in the `ChangeOutcome`.

Test: `test_link_before_a_lapse_succeeds_after_the_removal_of_both_names` in `tests/system/known_issues/test_known_issues_resumed_changes.py`.
