# A restart during the upgrade of a full cluster left it unable to start

Found by an independent test of the [first fix](full-format-1-cluster.md), model-labelled. It killed all processes during the first replay, which takes about
1.5 s. No leader was elected afterwards.

Only a disk with an incomplete shard table deferred its peers' blocks. The leader completes those tables before the replay has freed space, so the next boot
deferred nothing, and its catch-up never fitted.

| Option | Verdict |
|---|---|
| Store a flag until the replay ends | A block server does not learn that end, and the flag would cover format 1 alone. |
| Complete the shard table after the replay | The leader's start would have to wait in another order, again for format 1 alone. |
| Defer whenever the pages lack quota | An outdated disk with free sectors would fill its memory, and anti-entropy would turn a full disk in service into `catching_up`. |
| Defer in any catch-up that lacks free sectors | Chosen. It depends only on the present state, and also lets a cluster start with an [outdated full disk](full-disk-catch-up.md#the-start-with-deferred-blocks). |

Two rules keep a catch-up finishing that finished before. Deferred blocks that fit within 58 units are stored, and otherwise the pages take the last free sectors.
The leader moves data off a disk from 55 units, which a deferring log does not reach, so it now does that from 53 units if blocks are deferred.

Cost: up to 64 MiB of memory for each replica of a full disk, and its catch-up advances only every 4 s. `fsck` cannot list a set while its majority needs such a replica.

Test: `test_completely_full_cluster_of_format_1_starts` with three crash delays. Only a part of the replay is affected, so one of them failed without the fix.
`DefersObjectsUntilLiveRowsCanMove` does not depend on timing.
