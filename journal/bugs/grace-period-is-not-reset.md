# A grace period continues although the usage was below the soft limit (open)

Found in release 0.5.0 by an independent test of the features, model-labelled.

A user removed all files, and exceeded the soft limit again 8 s later. Writes failed with EDQUOT 1.8 s after that, with a grace period of 12 s.

## Cause

This is from reading the code. Only a poll clears the end of a grace period. An account without outstanding credit is polled every 30 s, and `grant_credit` grants from the old usage meanwhile.

## Suggested fix

No fix was tried. While an account has a grace period and no outstanding credit, poll before its next grant.

## Test

`test_grace_period_restarts_after_the_usage_was_below_the_soft_limit` is an expected failure.
