# A paused watcher kept the old end of a file after a late change

## Symptom

A review of the known limits, model-labelled, found this by reading. A write that is about to time out is reported to the watchers before it takes effect. If a watcher was paused within 50 ms after its answer,
copies and asynchronous reads there ended at the old size until its lease ended, although the write had already failed with EIO and `stat` showed it (I14).

## Cause

The watcher answered the report at once, and set the size marker only after its fetch of the size had taken 50 ms.

## Fix

It answers once the kernel has the marker, or a fetch that began after the report has ended.

## Cost

The fetch waits for a late change, so each late change now takes 50 ms longer if the file has watchers, and sets their markers. A change is late after half of `operation_timeout`.

## Left

A thread that is preempted in `splice` still delays the supervisor's marker. The marker would give that thread zeros, and FUSE cannot refuse a read that sends no request.

## Test

`SizePublicationTest.WatcherAnswersTheReportOfAStalledChangeOnlyWithASuspendedSize` fails without the guard `stall_report_suspension`.
