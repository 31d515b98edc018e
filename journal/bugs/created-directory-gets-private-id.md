# A created directory got a private id after a remote rename

Found by a developer, while writing a test of [equal renames](equal-foreign-renames.md). It comes from the [private ids](foreign-lookup-splits-inode.md) of `14db508`, and needs no race.

A node created a directory, and another node renamed it. A caller outside the first daemon's PID namespace then entered it. Its path showed `(deleted)`, and missed the next rename.

Only a lookup starts a watch, so the creating node got no notice, and kept the old name. It took the first lookup of the new name for one during a rename, and gave it a private id, which the agent never moves.

No process can refer to a directory that has had no lookup. Its id is therefore superseded, and the caller gets the new current one. That costs nothing. A watch from the creation on would
make other nodes send a notice for directories that nobody uses.

`test_entry_of_a_thread_without_an_id_follows_the_second_rename_of_a_created_directory` fails without the fix.
