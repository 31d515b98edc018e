# `getcwd` failed for good after a rename during lookups of the old name

Found by an independent test of the client, model-labelled. With four processes that polled the old name, 2 of 119 remote renames left `getcwd` with ENOENT 15 s later. Local renames did the same.

A thread found the entry at the old name, the kernel moved that entry, and the thread's ENOENT then dropped it. The update of a remote rename waited only for lookups that had arrived while the node table still had
the old name. A local rename had no update at all.

The table now [records each move](rename-detaches-mounts.md#the-fix), so a late lookup is attributed to its directory. Its failure repeats the update, or starts one. So does a local rename that has met a failed lookup.
That costs one or two commands of the agent, and only after a race.

`test_path_returns_after_a_rename_during_lookups_of_the_old_name` fails without the fix, for both kinds of rename. The scripts of the find passed 1,507 remote and 1,043 local renames.
