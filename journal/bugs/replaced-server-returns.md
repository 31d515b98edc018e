# The old block server of a replaced disk disabled its replacement

Found by an independent test of the operator's tools, model-labelled. After `disk replace` to a new address, the old host was started every 5 s with its old
file. Each start exited with 1, but when one other block server stopped later, reads gave EIO after 55 s.

A block server registers a new boot number with its peers before the leader has refused its address. Clients then discarded the replacement's replies as those
of an earlier boot, and on an idle set nothing told the replacement.

Telling it was not enough. It would be out of service for seconds after each start, and since [boot records](rollback-with-late-start.md) exist, it would
take the old server's record for proof of its own rollback, and wait for every peer. So a comparison now carries the caller's name and address, and a peer
refuses one that differs from its disk table. For a peer whose table is outdated, a raised boot number also starts a round of anti-entropy.

Cost: one more round of anti-entropy after each boot.

Test: `PlacementGroupTest.ReplacedServerThatStartsAgainDoesNotDisableItsReplacement`.
