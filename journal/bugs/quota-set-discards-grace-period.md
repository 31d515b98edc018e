# `quota set --grace` is discarded for an account without limits

Found in release 0.5.0 by an independent test of the features, model-labelled.

`quota set --grace 1h` succeeded. After a later `--soft-bytes`, the period was the default of 168 h.

## Cause

`Catalog::store_limits` drops an entry unless `has_any_limit`, which ignores the grace period. So the removal of the last limit resets the period too.

## Fix

The catalog keeps an account whose grace period is not the default, and `project remove` resets the period with the limits. Such an account takes credit like one with limits, in shares of a limit of 2^60.

## Test

`QuotaTest.GracePeriodCanBeSetBeforeTheSoftLimit`
