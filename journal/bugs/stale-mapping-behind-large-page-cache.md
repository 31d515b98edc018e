# A mapping returned old bytes if its silent node had a large page cache

## Symptom

An independent test of the client, model-labelled, mapped a file of 4 GiB in 16 processes and a small file in another, and paused that node's daemon. After another node's `write` and `fsync` had returned,
the small mapping showed the old bytes for 2.3 s, and for 5.7 s with 32 processes.

## Cause

The invalidation ran on one thread, and the leader moved the node's tokens 0.75 s after its start, however much was left.

## Fix

The node [obtains the time](../invalidation-time.md) from the leader before it fills the pages, and the invalidation uses up to 16 threads. That entry has the options and the costs.

## Tests

`test_remote_write_waits_for_the_invalidation_time_of_a_silent_node`, `InvalidationTimeTest` and `InvalidationBudgetTest`. The unit tests fail without each of the guards `invalidation_wait`,
`invalidation_time_commit`, `invalidation_excuses_stall` and `invalidation_budget`. The tester's script now finds no old byte.
