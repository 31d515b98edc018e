# `copy_file_range` within a file gives a false EINVAL after a remote truncation

**Found by** an independent test of the fixes, model-labelled, in 7 of 129 random sequences. The daemon lacks `CAP_DAC_READ_SEARCH`, and another node truncates an open file from 1,000 to 100 bytes.
A copy of 1,000 bytes from offset 0 to 200 gives EINVAL, without effect. A local file gives 100, and so does a daemon with the capability.

**Cause:** the kernel checks for an overlap at its cached size, before any request. Without the capability, the daemon [lowers that size](append-cut-after-remote-truncation.md#without-cap_dac_read_search)
only for descriptors with `O_APPEND` or an `RLIMIT_FSIZE`.

**Open:** no fix was attempted. That correction could cover every writable descriptor, but a truncation would then wait for the writes in progress of each.

**Test:** `test_copy_within_a_file_succeeds_after_a_remote_truncation_without_the_agent` is expected to fail.

Since `822319f6`, the daemon [refuses this set-up](../unsupported-callers.md).
