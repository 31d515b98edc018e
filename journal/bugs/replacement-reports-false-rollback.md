# A replacement took the boot of the replaced server for its own rollback

Found by a developer, model-labelled. With `f = 2`, a peer was down during a replacement, kept the old file, and started together with the old server. The replacement
then logged `rolled back`, and caught up again as an incomplete replica.

That peer passes the old server's [address](replaced-server-blocks-cold-start.md), and stores its new boot record, which the replacement's history lacks.

| Option | Verdict |
|---|---|
| A zeroed disk skips many boot numbers | Not built. The old server can learn the replacement's number through that peer, and then takes a higher one. |
| Records name their address | Not built. It would hide a rollback that comes with a change of address. |
| Records name the last boot that made the replica complete | Chosen. The old server cannot raise that without a catch-up as an incomplete replica. |

A record from before that boot proves nothing, because the catch-up has replaced what the earlier disk had. The existing rule said the same, but judged it by the boot number.
A rollback to a state before the rebuild is still detected, since the peers' records then name a later rebuild.

Cost: one optional field of 9 bytes in the last record of each replica. The replacement still starts one more boot, as a complete replica.

Tests: `test_peer_that_missed_a_replacement_causes_no_rollback_report`, `LaterBootOfAReplacedDiskProvesNoRollback`, and two cases of `RollbackTest` that roll a replacement back.
