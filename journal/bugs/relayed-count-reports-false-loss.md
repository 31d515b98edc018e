# A relayed change count made a harmless rollback look like a loss

Found by an independent storage test, model-labelled, as a regression of 5396633. A disk was copied within 4 s of a catch-up that ended by the timeout, and restored
later beside two current peers. `status` then reported lost metadata for good.

Clients relayed the change count without `last_timeout_time`, which the peers got only from anti-entropy. So the timeout seemed later than the relayed count.
Replies and relayed records now have both fields. Cost: up to 10 bytes in the reply to a write, and for each slot in its request.

Test: `RollbackBetweenATimeoutAndTheFirstRoundOfAntiEntropyIsNoFork`.
