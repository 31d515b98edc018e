# A write that a lapse interrupted changed no time of the file

Found by an independent core test, model-labelled, on release 0.5.0 with default settings.

One node wrote, called `stat` and read. A second node, whose clock was 0.8 s behind, then overwrote other bytes, and was paused for 6 s between its log record and its report.
The write returned and its bytes were visible, but `st_mtime` and `st_ctime` stayed the same. After a pause of 1 s they changed. The lag must exceed the time between the two writes.

## Cause

The record has the writer's older time. `SizePublisher::publish_time` normally learns that from the reply to the report, and commits a later time.
After a lapse, `NodeInstance::publish_applied_change` published only the size.

## Fix

After a write or `fallocate`, that function now sends an `UpdateTimesRequest`, which commits a time above the current change time. The metanode skips it if a later `utimes` has set an explicit time.

The report with `commits_time` would not do. It relies on the writer's data token to remove the attributes that other nodes have cached, and a resumed node has no token.

It costs one request and one shared commit for each change that a lapse has interrupted after its effect.

## Tests

`LapseTest.ReplayedWriteOfASlowClockAdvancesTheTimes` fails without the guard `applied_change_time`. `test_write_across_a_lapse_changes_the_modification_time` was an expected failure, and passes.
