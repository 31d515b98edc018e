# The old block server of a replaced disk blocked a cold start

Found by an independent storage test, model-labelled, as a regression of the [boot records](rollback-with-late-start.md). After `disk replace` to a new address
and a power loss, the old host started too, and `fault_tolerance` other disks did not. The replacement logged `this disk was rolled back or formatted`, and no
leader was elected. With other timing, `status` reported a loss of metadata that had not happened.

The [address check](replaced-server-returns.md) accepted every caller while the peer had no disk table. A cluster whose only change was a replacement stores
none, so that lasted until an election. The peers stored the old server's boot record, which the replacement took for proof of its own rollback.

A peer without a table now checks the address against its configuration file, which it already uses for its own calls. Storing the table at each replacement was
considered and not tried: a peer that is down at that time would still have none.

Cost: a peer with an outdated file refuses the replacement until a leader is elected. It could not call the replacement before either. Such a peer still accepts
the old server, so the last step of a replacement, to copy the file to the other hosts, stays necessary.

Test: `test_replaced_server_does_not_block_a_cold_start`.
