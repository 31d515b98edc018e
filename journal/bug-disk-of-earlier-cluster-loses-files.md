# A metadata disk from an earlier cluster of the same name loses closed files

An independent test, model-labelled, started one block server on its disk from before a `format --force`. Closed files gave EIO or were lost in 4 of 4 runs,
and in 2 of 2 on caab361. The control with a zeroed disk passed in its one run.

Such a `data_only` disk lost nothing, but its fence epoch made the leader restore an intact cluster record, and `status` demanded a repair.

## Cause

The cluster id derives from the name, so the disk was accepted. Its epochs, boot numbers and disk table were compared with those of an unrelated history,
and its intact peers counted as rolled back.

## Options

| Option | Result |
|---|---|
| A random cluster id from `gyrefs format` | Rejected by reading: the documented deployment formats each disk on its own host, so the ids would differ. |
| A random id for each disk, which the disk table lists | Rejected by reading: a replacement changes it, and a predecessor or a restored image may legitimately return. |
| Accept a higher fence epoch only from more than `f` failure groups | Not tried. It covers only the `data_only` disk. |
| The first leader chooses a random id, and disks learn it | Chosen |

## Fix

The disk table has an [instance id](../docs/internals/block-servers.md#instance-id). A block server stores it in the fence table, so the id and the epoch that it
qualifies are lost together. A stored fence table without the field means id 0, which every cluster from before the fix keeps. So no migration assigns an id, images from
before an upgrade stay valid, and a disk of such a cluster is refused by a newer one.

A wrong new id would make the leader refuse intact disks. So the votes carry the id, and a candidate that finds an empty record keeps it.

The same id fixes [the table of a manager from before a format](bug-open-previous-manager-restores-disk-table.md).

## Cost

Six fields in format 4 and protocol 5, and no further call.

A first version asked the block servers in a separate round before the first election. That shifted the simulator's random numbers, and two tests then failed by chance:
`WideningTest.RestoresTheCapacityUnderANewLeader` got a region of three rows, which a wider stripe does not shrink. `RestoresALostTableAndTheShardsOfAWipedDisk` read all data without
recovering a record, probably because the leader's log had them. Both tests still depend on their seed.

## Limits

- Two clusters whose first leaders both predate the fix have the same id, 0.
- A disk or manager of the earlier cluster that runs during the first start of the new one can pass its id on. The new cluster has no data then.
- A zeroed disk that meets such a disk first takes its id, is refused too, and must be zeroed again.

Test: `test_disk_from_before_a_format_damages_nothing`, which fails without the fix.
