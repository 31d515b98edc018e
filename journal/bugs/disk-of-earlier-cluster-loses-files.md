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

The disk table has an [instance id](../../docs/internals/block-servers.md#instance-id). A block server stores it in the fence table, so the id and the epoch that it
qualifies are lost together. A stored fence table without the field means id 0, which every cluster from before the fix keeps. So no migration assigns an id, images from
before an upgrade stay valid, and a disk of such a cluster is refused by a newer one.

A wrong new id would make the leader refuse intact disks. So the votes carry the id, and a candidate that finds an empty record keeps it.

The same id fixes [the table of a manager from before a format](open-previous-manager-restores-disk-table.md).

## Cost

Six fields in format 4 and protocol 5, and no further call.

A first version asked the block servers in a separate round before the first election. That shifted the simulator's random numbers, and two tests then failed by chance:
`WideningTest.RestoresTheCapacityUnderANewLeader` got a region of three rows, which a wider stripe does not shrink. `RestoresALostTableAndTheShardsOfAWipedDisk` read all data without
recovering a record, probably because the leader's log had them. Both tests still depend on their seed.

## Limits

- Two clusters whose first leaders both predate the fix have the same id, 0.
- A disk or manager of the earlier cluster that runs during the first start of the new one can pass its id on. The new cluster has no data then.

[Disk stamps](../disk-stamps.md) cover both, from the first start of disk format 5 on.

Test: `test_disk_from_before_a_format_damages_nothing`, which fails without the fix.

## The refusal advised zeroing the original disks

An independent test, model-labelled, found this and the next three cases. Every disk started zeroed by mistake, so the leader chose a new id. The originals were put back while it ran,
and each exited with "provide the current disk or a zeroed one", in 4 of 4 runs. Following that advice destroys the only copy. Without the refusal, all 12 files gave EIO in 2 of 2 runs, so it stays.

A block server cannot tell which instance the operator needs. The message now says to keep the contents. It, the leader's log and the manual say to stop every manager and block server first.

Test: `test_original_disks_serve_after_the_procedure_in_their_refusal`, which fails without the fix.

## A zeroed disk takes the earlier id

Open. A zeroed replacement that first meets a disk of an earlier format stores its id, is refused at every start, and must be zeroed again. No data is lost.
`fetch_and_count_instance` and `merge_peer_state` adopt the id of the first peer that answers. No fix was tried, for lack of time: a majority or the leader should decide,
but a zeroed disk may have to catch up before any leader can be elected.

Test: `test_zeroed_disk_beside_a_disk_of_an_earlier_format_is_rebuilt`, an expected failure.

## A late intact disk is refused

Open, and a regression of the instance id. The same test zeroed five of six disks, with every replica of the record, and started the intact one 18 s after the manager. It was refused in 3 of 3 runs,
and `fsck --repair` did not finish within 45 s. No answering disk had an id, so the leader chose a new one, and the record keeps it.

No fix was tried, for lack of time. Left to try: choose no id while every disk is a replacement, and take that of the first disk that has one. The id was kept, because without it
one disk of an earlier format loses files, while this case needs a loss far beyond `f`.

Test: `test_only_intact_disk_is_accepted_after_a_late_start`, an expected failure.

## Unreleased builds of format 4

The id raised neither the format nor the protocol version. A leader of an earlier build with format 4 rewrites the record and the fence tables without the id, while the replica
states keep it as an unknown field. Afterwards only that build can start the cluster, with its files intact: 3 of 3 runs. A block server of that build stays `down` under a leader with a nonzero id.
The forward rolling upgrade passes. No such build was released, and the released ones refuse format 4, so this has no fix and no test.
