# `sendfile` rarely returns zeros from a rotated log that is also mapped (open, unconfirmed)

Found by an independent test of the fixes, model-labelled, with default settings, after [the fix for rotated logs](zeros-in-a-rotated-log.md).

## Symptom

Two nodes appended to 2 to 12 logs, and the logs were truncated to 100 bytes repeatedly. One node read each with `sendfile`, and byte 99 through a private mapping.
In 2 of 12 runs, one of them without a fault, `sendfile` returned zeros from an earlier end of the file on, such as 996 from offset 3,100 in 8,192 bytes. Two more runs had reads with zeros or a short count.
In 2 of the 7 runs with pauses of that node, a reader of the mapping died. Release 0.5.0 showed neither in 11 runs, of which 7 had pauses.

## Cause

Unknown. A raise may have exposed the padding of a page. A correction may also have lowered the size while the page was in the pipe, which gives zeros on a local disk too.

[The second cause of zeros in a rotated log](zeros-in-a-rotated-log.md#the-second-cause-a-reply-that-truncates-unnoticed) has the same symptom, and is fixed. The death of a reader of the mapping
after a pause may have been [the timeout that counted pauses](sigbus-after-repeated-pauses.md).

## Test

None, because no load repeats it reliably.
