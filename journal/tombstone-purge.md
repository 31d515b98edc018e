# Purging tombstones by generations

## Problem

Millions of objects are created and deleted, so tombstones must be purged. "Purge when every replica has the
tombstone" is not enough. A deleted value can return in three ways:

1. A write to the slowest replica is delayed in the network until after the purge.
2. A disk is rolled back to a state with the value and without the tombstone.
3. A replica that has purged a tombstone copies it back from one that has not, forever.

In the first two cases anti-entropy would then spread the value to all replicas.

## Options

Only the last one was built.

- **A grace period in seconds.** It makes safety depend on clocks, and no period covers a rollback.
- **Drop at catch-up whatever the peers lack.** When all servers restart, a key on one disk alone may be either
  deleted or the last copy of an acknowledged write.
- **A logical time on every value, and a horizon below which absence means deletion.** Correct, but a replica that
  silently lost a record would then delete it from the healthy ones.
- **One generation counter for each replica set.** It advances only when all replicas take part. A replica that is
  three generations behind is therefore provably rolled back, and discards only its own copy. A write carries the
  generation that its client knows, and tombstones keep the generation of their creation.

## Costs

- A client that has not used a set for three generations needs a second round trip for its next new key.
- A disk that is rolled back by three generations copies the whole set, not only the difference.
- Nothing is purged while a replica is down; a tombstone takes 42 bytes.

## Evidence

A test creates and deletes 80,000 objects in a metadata area that has space for about 63,000 tombstones.

The first random workload did not detect the injected bug `keep_rolled_back_entries` in 100 seeds. Every owner
erased a growing prefix every few seconds, which renews its one merged tombstone, so purges were rare while
faults were injected. With deletion rates that differ by owner, the bug is detected.
