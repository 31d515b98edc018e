# One user at the inode limit makes each snapshot stall all writers (open)

Found in release 0.5.0 by an independent test of the features, model-labelled.

A job at its inode limit kept trying to create files, and appended to its log on three nodes. `snapshot create` took 10 to 13 s for five attempts, and stalled another user's writes for 8.6 s in total. Three of seven concurrent commands failed.

## Cause

This is from reading the code. A write takes quota credit and then a pass of the snapshot gate. A creation takes them in the opposite order. So the gate waits for the creation, the creation for a poll, the poll for the write's credit, and the write for the gate. Only `kSettlementTimeout` ends the cycle.

## Suggested fix

No fix was tried. Take the pass before the credit everywhere, or let a creation release its pass while it waits for credit.

## Test

`test_user_at_the_inode_limit_does_not_delay_a_snapshot` is an expected failure.
