# Token shards moved between two managers without end

**Found by** an independent history test, model-labelled. Each of two standby managers could not reach one node. They were expelled in turn every 13 s, and 23 of 32 appends on a node with working links failed after 55 s.

## Cause

A broken link between a standby manager and a node expels the manager, which rejoins at once without shards. The shards of the next expelled manager go to the one with the fewest, which is that one. Its rebuild
needs an answer from every node, so it never ends.

## Fix

A term remembers the managers that it has expelled after a report, and gives them shards only if there is no other. The case now takes two expulsions. Delaying their rejoin, as for nodes, would also
have kept them from the election. The memory has no expiry: a manager that is wrongly avoided costs only balance, until the next term.

**Test:** `PartialPartitionTest.TokenShardsEndAtTheManagerWhoseLinksWork`. Its first version reported both links at once, and failed without the fix in only 2 of 10 seeds, because both managers were usually expelled together.
