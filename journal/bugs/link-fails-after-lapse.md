# A link that had taken effect gave EIO after a lapse

Found by an independent core test, model-labelled, on `3aeb5b30` with default settings.

A node called `link`, and was paused for 7 s between the commit and the reply. Another node saw the new name, and removed both names. The first node resumed without an expulsion, and `link` gave EIO.
It succeeded if only the new name was removed. With 16 linking threads and three pauses, the error appeared in 2 of 3 runs.

## Cause

If the inode is deleted, `DirectoryClient::link` returns a record whose mode is `CachedInode::type`. The inode cache of a new incarnation is empty, so that was 0. The kernel refuses a reply without a file type with EIO.

## Fix

The call keeps the type in its `ChangeOutcome`. If the node has not cached it, it fetches the type before the change.

Test: `CommittedChangeTest.LinkOfDeletedFileReturnsItsType`, which fails without the guard `linked_inode_type`.
