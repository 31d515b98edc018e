# A write that a lapse interrupts changes no time of the file (open)

Found by an independent core test, model-labelled, on release 0.5.0 with default settings.

One node wrote, called `stat` and read. A second node, whose clock was 0.8 s behind, then overwrote other bytes, and was paused for 6 s between its log record and its report.
The write returned and its bytes were visible, but `st_mtime` and `st_ctime` stayed the same. After a pause of 1 s they changed. The lag must exceed the time between the two writes.

## Cause, from the code

The record has the writer's older time. `SizePublisher::publish_time` normally learns that from the reply to the report, and commits a later time.
After a lapse, `NodeInstance::publish_applied_change` publishes only the size.

## Suggested fix

Commit a time above the current change time there, for writes and `fallocate`.

Test: `test_write_across_a_lapse_changes_the_modification_time` in `tests/system/known_issues/test_known_issues_core.py`.
