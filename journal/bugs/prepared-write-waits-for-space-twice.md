# A prepared write waits for space twice

Found by simulator seed 9009 `--fill-metadata --lasting-slow-disk` on d3893dae: one write waited for more than 60 s.

## Cause

A temporary build logged each call, refusal and request for reclamation.

| Time | Event |
|---|---|
| 25.65 s | The disks are full, and one is slow. The reservation of `prepare_write` is refused. Each reclamation reports that the data mover is recovering space. |
| 57.56 s | The reclamation deadline of 32 s passes, and `prepare_write` fails with ENOSPC. The write stores its own payload, with a new deadline. |
| 86 s | The simulator reports the violation. |

A mount has the same sequence, because a WRITE waits for the preparation of its bytes. The defect is as old as `prepare_write`; the commits after f65ffabd only changed the seed's schedule.

## Fix

A preparation is speculative, so it now fails where it would request a reclamation. The write then waits once. It still waits while too few disks are up,
as at the start of a cluster: a first version failed there too, which broke `PreparedWriteTest`.

Returning the preparation's ENOSPC to the write was rejected: it does not cover a write with other bytes, and a payload that may never be used would still cause reclamations.

Test: `SpaceLedgerTest.PreparedWriteRequestsNoReclamation`.

## The moves that did not end

In the failing run, five moves had started and not ended at 86 s, and no compaction ended after 24.8 s. The slow disk takes 1 to 4 s for each operation, which may explain that.
Meanwhile each refused write waited for the whole 32 s.

That is common: of the 24 seeds from 9000 with the same options, 19 have a move that waits 35 to 81 s for the allocation of its target, while no copy took over 6 s. The table's commit took at most 4 ms of the longest waits.
The rest is the `AllocateShardsRequest` to one block server, which has no timeout while its disk is in service, and which mostly succeeds in the end. In seed 9003, five such calls to one disk took 80 s each.

Inferred from the code, not traced: the request waits in `MetadataStore::wait_for_space`, behind the replica writes that the slow disk's full log has not taken yet. Their senders need only a majority, so they do not slow down.

Not fixed. A timeout of that call would count as a failure of the target, after three of which the compactor omits the disk.

## Verification

The seed passes on d3893dae with the fix, but its schedule changes before the moves stall. With the fix enabled on all nodes only from 25.65 s, which keeps the schedule up to the stalled call, the seed passes too.
With the fix on node-1 alone from that time, its write returned, a call of node-0 exceeded the limit, and the five moves again did not end.
