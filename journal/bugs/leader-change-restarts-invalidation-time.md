# Each new leader waits for a silent node's whole invalidation time (open)

Found by an independent test of the fixes, model-labelled, with default settings. It is new with the [invalidation time](../invalidation-time.md).

## Symptom

A node had mapped 512 MiB of a file that it had open 3,500 times, which gave it the maximal invalidation time. Its daemon and supervisor were killed, and the leader was restarted after 15, 30 and 45 s.
A survivor's write failed with EIO after 55 s, in 2 of 2 runs. It took 21 s without the restarts, and 4 s with a mapping of 4 MiB or with release 0.5.0.

A silent node also delays the fence of every other member. With three such nodes paused 19 s apart, a write to a file of the first took 40 s, against 4 s with release 0.5.0.

## Cause

This follows from the code. `LeaseTable::add_member` assumes a fresh lease in each term, and `get_invalidation_end` adds the whole time to it. The assertion in `base/timeouts.h` counts that time once.

## Suggested fix

Commit the elapsed part of the wait, as for `lapse_clock`.

## Test

`test_write_outlasts_restarts_of_the_leader_behind_a_silent_node` is an expected failure, and passes with release 0.5.0.
