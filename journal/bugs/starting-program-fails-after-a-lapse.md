# A program that starts during a lapse is taken for overwritten (open)

Found by an independent client test, model-labelled.

## Symptom

Processes kept starting one program, while another node kept calling `utime` on it, so that each start had to fetch the attributes. Their daemons were paused for 6 s, lapsed and resumed.
In 2 of 3 runs, an `execve` gave EIO, and other starts died of SIGSEGV or SIGBUS. `overwritten_program_count` rose, although nobody had written the file and no node was expelled.

No start failed in 18 resumptions without the `utime` calls, or with pauses of 2 s.

## Cause

This follows from the code. `open_file` adds the file with `is_executed`, and `record_exact_size` stores its `content_time` only after a `get_attributes` call.
If the incarnation ends in between, `FileReopener::record_refresh` compares the true content time with the unset one. `has_unclaimed_program` then fails the page READs of that node id,
which the running instances of the program share.

## Suggested fix

Make `content_time` optional, and omit the comparison while it is unset.

## Test

`test_programs_that_start_during_a_lapse_succeed` is an expected failure. It depends on a race, and so can pass.
