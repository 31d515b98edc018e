# Leftover `added` entries deny the majority of a migration (open)

A review, model-labelled, found it by reading, and a unit test confirmed it.

Once an initial block server is removed, the settings check also counts the added ones. The entry of one that has since been removed may stay in the file, and never answers.
With three such entries beside three disks, no process gets a majority without a leader. A migration or a change of `lease_duration` then waits for ever.

## A fix that was undone

A block server has not opened its disk table at that point, so it cannot tell which entries are obsolete. The attempt omitted the added servers that had not answered after one pass, and required more than `f` groups.

An independent test of it, model-labelled, started only two of six groups with the new program. They migrated their disks within a second, so the cluster could no longer return to the old one (2 of 2 runs). The manual promises more than half
of the groups. That is worse than the wait, which ends when the operator deletes the entries.

[The patch](../patches/omit-silent-added-voters.patch), on `937b35d7`, has the attempt.

`SettingsTest.EntriesOfAbsentAddedServersDenyNoMajority` is the expected failure.
