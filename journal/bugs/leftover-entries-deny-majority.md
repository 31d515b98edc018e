# Leftover `added` entries denied the majority of a migration

A review, model-labelled, found it by reading, and a unit test confirmed it.

Once an initial block server is removed, the settings check also counts the added ones. The entry of one that has since been removed may stay in the file, and never answers.
With three such entries beside three disks, no process got a majority without a leader. A migration or a change of `lease_duration` then waited for ever.

A block server has not opened its disk table at that point, so it cannot tell which entries are obsolete. After a pass that has asked every voter, the added ones that did not answer are now omitted, and more than `f` groups must agree.

Cost: while its added servers are stopped, such a cluster can migrate with `f + 1` groups. A cluster without a removed initial server always ignored them.

Test: `SettingsTest.EntriesOfAbsentAddedServersDenyNoMajority`, which fails without the guard `silent_added_voter`.
