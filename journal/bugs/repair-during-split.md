# A repair removed the names of intact files during a split

Found by an independent test of the operator's tools, model-labelled. `fsck --repair` ran while an added disk came up, and the manager's messages to it took
150 ms. It removed 19 of 40 names as dangling, linked the files into `lost+found`, and exited with 0.

The new disk made the leader split the replica sets. A listing names a set and no key, so the check that refuses a key of another set did not apply: a replica
that had split returned its remaining keys, and the client, with the old table, never asked the new sets.

Each reply now has the replica's number of sets, and the client starts the listing again unless all equal its own. Reading each missing inode before its name is
removed would have covered this symptom only: unlisted inodes without a name, and their extents, which a repair frees as leaked, need the complete listing too.

Cost: two bytes in each reply, and a listing waits for the new table. A client of this version cannot list from an older block server.

Test: `PlacementGroupTest.ClientThatHasMissedASplitListsEveryKey`.
