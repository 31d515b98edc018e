# `quota set --grace` is discarded for an account without limits (open)

Found in release 0.5.0 by an independent test of the features, model-labelled.

`quota set --grace 1h` succeeded. After a later `--soft-bytes`, the period was the default of 168 h.

## Cause

This is from reading the code. `Catalog::store_limits` drops an entry unless `has_any_limit`, which ignores the grace period. So the removal of the last limit resets the period too.

## Suggested fix

No fix was tried. Keep an entry that has only a grace period, or refuse the command.

## Test

`test_grace_period_can_be_set_before_the_soft_limit` is an expected failure.
