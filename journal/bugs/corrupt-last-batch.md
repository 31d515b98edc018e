# A corrupt last batch was taken for a torn write

Inferred by a review of the documented limits, model-labelled, and then reproduced in the simulator: after one flipped bit in the last batch and a
restart, a single replica returned the previous value of an acknowledged write, without any report. So did three replicas with that bit flipped on each.

Recovery knows that a batch was durable only from a later batch or from the anchor, and an idle log could stay without either for days.

Only a second write after the batch's sync can tell the two apart. With `fault_tolerance = 0`, each commit now writes the durable position to one anchor
before it is acknowledged. With more replicas, the anchor is written once the log has been idle for 100 to 200 ms. The loss of a batch in that time needs a
stop within it and the corruption of the same batch, on a majority or beside a further fault, so it does not justify a second sync for every commit.
An empty batch as the marker was rejected, because it needs log space that the levels do not reserve.

Cost: with `fault_tolerance = 0`, two syncs for each metadata commit instead of one. Otherwise at most ten writes of one sector a second, which no commit waits for.

Tests: `MediaErrorTest.CorruptLastBatchOfAnIdleLogIsNoTornWrite`, `SingleReplicaTest.CorruptLastBatchIsNoTornWriteOnceItIsAcknowledged`.
