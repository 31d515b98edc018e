# Repeated expulsions for a stalled revoke cause no admission delay

Open. An independent partition test, model-labelled, found it in 2 of 2 runs, and in caab361 too. Healthy nodes got no error and no wrong data.

A node reads files that another overwrites, and loses its links to the 3 `data_only` disks of 8. It was expelled 4 times in 130 s, and rejoined within 40 ms each time.
A writer stalled for 83 and 95 s of that time, in calls of up to 22 s. With 2 unreachable disks, no call exceeded 2 s.

## Cause

The read [pins its token](bug-reader-without-disk-links-blocks-writers.md). Its first attempt takes 3.2 s and the expulsion 20 to 22 s more, so the 24 s history of `AdmissionControl` (`kStableLeaseCount`) expires in between.

## Fix left to try

No fix was attempted, for lack of time. Keep the history for a multiple of the timeout of a stalled revoke. That also delays a node with two unrelated failures in that period.
Releasing the pin of a read whose disks are unreachable would remove this trigger.

The expected failure is `test_second_expulsion_for_a_stalled_revoke_delays_the_join`.
