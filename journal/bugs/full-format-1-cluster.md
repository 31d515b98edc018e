# A completely full cluster of format 1 did not start

Suspected by a review, and reproduced by a developer, both model-labelled. A [first attempt](full-disk-catch-up.md#a-later-attempt-at-the-remainder) failed.

Five of the six disk logs held 5.4 of 5.85 MB, with a 3.8 MB metadata log. The sixth alone had 1.4 MB of root blocks from a stalled checkpoint. The catch-up needed
space for those, and only the replay frees any. Skipping them did not help, because the replay took every object over before its first trim, which stores the same blocks.

A complete replica now keeps such blocks in memory, and stores each before it serves a request for that key. So it hides no version, unlike a skip. Meanwhile the
replay opens each object in the round of its first record. A larger log capacity and dropped parity were considered: the first does not scale, and the second loses redundancy.

Cost: up to 64 MiB of memory for each replica, and one protocol field. By reading, logs that a failed start of another version has filled to the
catch-up level are not covered.

Test: `test_completely_full_cluster_of_format_1_starts`.

## The count of 126 directories

5fc6e93 lowered the expected count from 127, which is the count of another image, and the output of the generator was not kept. Two checks support 126:

- A separate parser read the six disk logs. The node's metadata log has 126 attribute values, and ends with the one of directory `125` on all five replicas.
  The raw bytes of every disk have the directory key of `125`, and none has that of `126`.
- d6dd66b filled a new cluster in the same way, and stalled after confirming 125 directories and their attributes. The upgrade returned 125 of each.

A [restart during the replay](restart-during-full-upgrade.md) needed a further fix.
