# An io_uring read returned bytes beyond the end of the file

**Found by** an independent client test, model-labelled, on a kernel with the offset defect. Of three reads in one submission, the first was larger than a request and crossed the end of the file. It returned 4,194,304
bytes where the file had 3,933,160. A second script made a 4 KiB read return an 8-byte file 129 times; that was [the system call mistake](ring-entry-taken-for-system-call.md) in a read.

## Cause

The continuation of a short read comes after the other entries of its submission, at the original offset, and must be refused. `ContinuationTracker` kept its record for as many matches as there were
entries that explain the present request, but counted the matches of all requests together. The second and third entry used the record up, and the continuation was served.

A second way came from reading: if a request matches two records, the wrong one can be removed, and the other need not match the remaining continuation.

## Fix

Matches are counted for each offset and size. When a record is removed, every other matching record takes over its offsets and sizes.

Matching only the first offset, as the report proposed, fails because that is unknown: the sequence may begin with an earlier whole call.

The other entries still get EINTR, which is a known issue.

**Tests:** `ContinuationTrackerTest.OtherEntriesOfTheSubmissionDoNotHideTheContinuation` and `RefusesBothContinuationsOfOverlappingSequences`.
