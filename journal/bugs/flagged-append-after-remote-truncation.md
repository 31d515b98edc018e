# An untraceable `RWF_APPEND` write after a remote truncation is stored at the old size

**Found by** an independent test of the fixes, model-labelled, in 6 of 6 runs. The daemon has its own PID namespace and lacks `CAP_DAC_READ_SEARCH`, as in a default container.
A caller outside writes 5,300 bytes, and another node truncates the file to 2,000. Half a second later, `pwritev2` appends 300 bytes with `RWF_APPEND`. The size is 5,600 instead of 2,300. With the capability, it was wrong in 0 of 6 runs.

**Cause,** presumed: without the agent, the daemon cannot lower the cached size. A WRITE does not show `RWF_APPEND`, so its offset beyond the end is taken for that of a positioned write.

**Regression:** none is known. A build from before the tested fixes also failed in 6 of 6 runs. The README had listed only an append during the truncation.

**Open:** no fix was tried.

**Test:** `test_untraceable_append_with_a_flag_follows_a_remote_truncation_without_the_agent` is expected to fail.

Since `822319f6`, the daemon [refuses this set-up](../unsupported-callers.md).
