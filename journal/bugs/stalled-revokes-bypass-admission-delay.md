# Repeated expulsions for a stalled revoke cause no admission delay

An independent partition test, model-labelled, found it in 2 of 2 runs, and in caab361 too. Healthy nodes got no error and no wrong data.

A node reads files that another overwrites, and loses its links to the 3 `data_only` disks of 8. It was expelled 4 times in 130 s, and rejoined within 40 ms each time.
A writer stalled for 83 and 95 s of that time, in calls of up to 22 s. With 2 unreachable disks, no call exceeded 2 s.

## Cause

The read [pins its token](reader-without-disk-links-blocks-writers.md). Its first attempt takes 3.2 s and the expulsion 20 to 22 s more, so the 24 s history of `AdmissionControl` (`kStableLeaseCount`) expires in between.

## Fix

The read now releases its pin, so the original case has no expulsion and no write above 2 s.

Any other repeated stall would still have bypassed the delay. After an expulsion for a stall, the history now lasts `get_max_stall_duration` longer, which gives 55 s.
Cost: an unrelated failure of that node within those 55 s delays its join by 4 s. Extending every history would have done that to crashes too.

Tests: `DetectionOfAStallDoesNotCountAsStableMembership`, and `test_reader_without_links_to_data_only_disks_stalls_no_revoke`. The latter is the former expected failure,
which passes trivially without expulsions, so it also asserts that no revoke stalls.
