# One outdated configuration file caused a false report of lost metadata

Found by an independent test of the operator's tools, model-labelled, as a regression of the [address check at a cold start](replaced-server-blocks-cold-start.md).
After `disk replace` to a new address, the power failed before one peer had the new file. All hosts started, also the old one. `status` then said `metadata may be lost`.

That peer had no stored disk table, so it accepted the old server and refused the replacement. The replacement ended its catch-up by the timeout, and later took the
old server's boot record for its own rollback.

A block server stored the table only once its disks or groups had changed. It now also does if an address differs from its configuration file. A peer that was down
from before the replacement until the cold start, and has the old file, still has neither, unless it first fetches the table from another server. There is no cost.

Test: `test_peer_with_an_outdated_configuration_accepts_the_replacement`.
