# A scrub exited with 0 although it could not repair metadata

Found by an independent test of the operator's tools, model-labelled.

With a flipped bit in every replica of one inode, `gyrefs scrub` printed "3 corrupt" and exited with 0, like a scrub that has repaired them. A second one printed "0 corrupt". `fsck --repair` then removed the file.

A block server only drops a corrupt entry, and its catch-up copies it later. The command had counted the drop as a repair.

After such a drop, it now waits for up to 30 s until the servers have caught up, and fails if they do not. Every scrub fails if a replica set has no intact replica.
A scrub without a corrupt entry did not wait at all, which [was not enough](scrub-misses-or-waits-for-damaged-metadata.md).

`test_scrub_fails_if_every_replica_of_an_entry_is_corrupt` fails without the fix. Its first version expected the same message from a second scrub. That one got no answer, because the damaged set also has the cluster record.
