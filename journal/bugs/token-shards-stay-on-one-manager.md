# Token shards stay on the leader after the other managers return (open)

Found in release 0.5.0 by an independent overload test, model-labelled.

Both other managers stopped, and started again. After 30 s, the leader still served all 16 shards. That gives no wrong result, but one event loop then serves all tokens and the leader's work.

## Cause

This is from reading the code. `assign_token_shards` skips each shard whose server is active.

## Suggested fix

No fix was tried. Move shards to a manager that joins, while no member is lapsed or in recovery. `ShardServer` must first learn to drop a shard's tokens, locks and waiters, and to ignore messages of an older epoch.

A later reading found why the second part needs a change of the protocol. A new server accepts claims before its own view has the assignment, so it cannot ignore a shard that it does not serve. And a moved shard returns to the same incarnation
when the other managers fail. Each stream therefore needs a marker of the shard's epoch in both directions. Until the old server drops its waiters, it would also report holders as stalled, because they ignore its revokes.

## Test

`test_token_shards_leave_the_leader_after_the_other_managers_return` is an expected failure.
