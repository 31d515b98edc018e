# One invalid batch makes every replica of its disk incomplete (open)

Suspected by a review, and reproduced on real processes by a developer, both model-labelled. Each of three stopped disks got one wrong byte in the batch of another
inode. Every block still had two intact copies, but all three replicas were damaged, and the cluster waited for `gyrefs fsck --repair`. That needs faults in more than `f`
failure groups, and gives a stall and no wrong answer.

Recovery has one digest for the whole disk. It shows that a live record is lost, but not which.

These designs were worked through against the recovery code.

| Option | Verdict |
|---|---|
| Trust the record headers of the invalid batch | They have no checksum of their own, and an unreadable sector has none left. |
| Store the set's digest in its `ReplicaState`, and compare it when the replay passes that record | Unsafe. After a lost promotion the page has the same digest as its entries, and the next put removes the whole page. The log compactor can also copy an old state behind the damage. |
| The same with the log position in the state, compared after the replay | Safe, but it clears only a set that changed after the damage and was idle at the stop. The set of the cluster record rarely is. |
| A digest for each set in every batch and anchor, which a catch-up must reach again | Left to try. It fails if a peer has a newer entry, as after a crash under load. It changes the log format and the splits, and a mistake would let a damaged replica vote. |
| Repeat the record headers and the local records of each batch in the next one | Left to try. It covers whole sectors and newer peers, but changes the log format and every level of its space. |

One design was built: a checksum of the record headers and the local records, in a spare field of the batch. If that matched, recovery kept the records and treated
their values as corrupt, so each replica fetched them as known losses. The case above then started. It was not adopted:

- It covers only damage within a value. In the image of format 4, 1,628 of the 1,658 log sectors with a value also have a record header, so an unreadable
  sector would still stall the cluster.
- By reading, it makes a loss on all replicas worse. Each block of the batch becomes absent, where today its previous version remains. That includes the cluster record.
- Both tests of a corrupt last batch failed, because the log was no longer reported as corrupt.

Test, expected to fail: `test_cluster_starts_with_a_different_invalid_batch_on_each_disk`.
