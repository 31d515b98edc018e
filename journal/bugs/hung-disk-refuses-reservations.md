# A hung disk refused metadata reservations

Seed 64000192 with `--delays`, on `0f6f36cf`, was the only failure among 7,050 new seeds of two builds. One disk took up to 11.6 s for each operation, and was hung from 5.6 s on.
From 13 s on, five calls waited for 45 to 60 s, until their placement groups had left that disk.

The hung server still answered, and reported its log as congested, because it could not free it. A client does not send a reservation that the last usage of a replica rules out, which saves a refusal.
That check included disks that were out of service, although a majority would have granted the reservation without them.

It now skips those disks. With the same events up to the hang, the longest call took 5 s. The seed itself gets another fault on later builds, so no test asserts this.

Ignoring the usage of such a disk altogether also removed the stall. It was not chosen, because a new leader's replay reads the same usages before its view has any disk as up.
So a hung disk whose log is nearly full could still stop calls that grow the metadata; see below.

The same round disabled each of the 156 guards that are newer than `d6fd493`. One was missed: since a creation waits for an earlier one of its name, the test of `existing_name_durability` no longer reached that guard. A second test uses a rename.

## A hung disk with a nearly full log

A test confirmed that reading: after the other replicas had moved their blocks to pages, each reservation for a call got ENOSPC. There were two causes. The client refused by the last usage of the hung disk,
and one NO_SPACE ended a quorum operation, which a hung disk can send without I/O.

The client now omits an unavailable disk from that check, which never refuses a transaction, and so does not affect a replay. It discards the NO_SPACE of such a disk while its view has a majority of the replicas as up.
A majority could always grant a reservation before the refusal of another replica arrived, so the disks reach no new state. The hung disk catches up like one that was down.

Test: `HungDiskTest` in `block_test`, which fails without either of the guards `hung_disk_usage` and `hung_disk_refusal`.

Two earlier tests showed nothing: one deleted the blocks after the hang, and one filled the log only after it.
