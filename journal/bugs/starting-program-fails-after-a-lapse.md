# A program that starts during a lapse is taken for overwritten

Found by an independent client test, model-labelled.

## Symptom

Processes kept starting one program, while another node kept calling `utime` on it, so that each start had to fetch the attributes. Their daemons were paused for 6 s, lapsed and resumed.
In 2 of 3 runs, an `execve` gave EIO, and other starts died of SIGSEGV or SIGBUS. `overwritten_program_count` rose, although nobody had written the file and no node was expelled.

No start failed in 18 resumptions without the `utime` calls, or with pauses of 2 s.

## Cause

This follows from the code. `open_file` adds the file with `is_executed`, and `record_exact_size` stores its `content_time` only after a `get_attributes` call.
If the incarnation ends in between, `FileReopener::record_refresh` compares the true content time with the unset one. `has_unclaimed_program` then fails the page READs of that node id,
which the running instances of the program share.

## Fix

The refresh compares the content time only once the open has stored it. Until then the program has not started, so any contents are right. A writer that has the file open still fails the start. The fix costs nothing.

## Test

`test_program_that_starts_during_a_lapse_succeeds` holds one `execve` before its OPEN with fanotify, and pauses the metanode. It fails without the fix. A first version with twelve looping processes did not.
