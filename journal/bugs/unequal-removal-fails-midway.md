# A removal beside a smaller disk failed midway

Found by an independent storage test, model-labelled. With one disk of 64 MiB and six of 128 MiB, 70% full, the removal of a large disk was admitted, filled the
small disk, and failed with `no other disk can take 16232448 bytes`. No data was lost. `caab361` fails alike.

The admission uses `StripePolicy::count_data_sectors`, which also counts the 3 + 2 stripes that fit after the small disk is full. The drain never created those:
`MoverContext::place_narrower_layout` narrowed a region only if too few disks remained, and counted full ones.

| Option | Verdict |
|---|---|
| Admit a removal only if the data fits the full width | Refuses removals that fit, and writers could still fill the small disk during the drain. |
| Always narrow around full disks | Equal disks that await a compaction would lose space that the drain needs. |
| Narrow around full disks only if the ledger needs the capacity of the narrower stripes | Chosen. Equal failure groups have none, so nothing changes for them. |

The holds of moves in progress do not make a disk full. Removals now finished with 224, 280, 352 and 368 MiB on these disks, of which about 378 MiB fit, and with 152 and
160 MiB of about 162 on four disks. Cost: such a drain copies whole regions.

## With a spare failure group

A second independent storage test, model-labelled, showed that this was incomplete. With two disks of 64 MiB and ten of 128 MiB, 60% full, an admitted removal
failed with 15.7 MiB left. The removal lowers the full width by one, and the ledger found that the data fits that width. But an old, wider stripe needs every
remaining disk, so it could neither move to a full disk nor be narrowed. Such a stripe now always leaves out full disks.

The report suggested doing so only if the result has the new full width. By reading, that fails once both small disks are full, so it was not built.
Four layouts that failed, from 60 to 85% full, now finish in 2 to 7 s. Four that worked still do. One of those ended with 36 MiB free in place of 39, in single runs.

Tests: `test_removal_with_a_spare_failure_group_finishes`, and `test_removal_beside_a_small_disk_finishes`, which no longer accepts a refusal.
