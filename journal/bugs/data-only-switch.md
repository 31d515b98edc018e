# A switch to `data_only` defeated the check of `disk remove`

Found by an independent test of the operator's tools, model-labelled. With exactly `2f + 1` metadata groups, `disk add` accepted the switch of one to
`data_only`, although its replicas could not leave. `disk remove` exempts such a disk from its check, so it narrowed all stripes and failed after 24 s.

The switch now makes the same check as a removal, and fails with ENOSPC. There is no cost.

Test: `PlacementGroupTest.DiskWhoseReplicasHaveNoTargetCannotBecomeDataOnly`.
