# Many blocked inode locks delay the truncation of an idle file

**Open. Found by** an independent test of the fixes, model-labelled, as a regression of 580e269. While 150 appends held their inode locks and their files were truncated, the remote truncation of
an idle file took 1.6 to 2.0 s, in place of 30 ms. The test saw no wrong result.

**Cause:** `run_lock_command` adds one agent every 20 ms. So a size correction waits that long for each blocked file before it, up to its timeout of 2 s.

**No fix was tried**, for lack of time to test one. Undoing 580e269 would bring back [bursts of 700 processes](lock-agent-delays-unrelated-files.md). Doubling the number of agents at each timeout may bound both.

**Test:** `test_size_correction_of_an_idle_file_does_not_time_out_behind_blocked_files`, an expected failure.
