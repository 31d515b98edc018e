# The first append to an inherited log is cut after a remote truncation

**Found by** an independent test of the fixes, model-labelled, in 6 of 6 runs. The daemon lacks `CAP_DAC_READ_SEARCH`. A parent opens a log near `RLIMIT_FSIZE`, starts a child, and closes its own descriptor.
Another node truncates the log. The child's first append is cut, or gets SIGXFSZ. It is whole if the parent keeps its descriptor.

**Cause:** the [correction of the cached size](append-cut-after-remote-truncation.md#without-cap_dac_read_search) needs a descriptor in `/proc`, and `refresh_appender_sizes` searches only the opener and the last writer.
The opener has none, and nobody has written. By reading, the same holds after the last writer has exited.

**Open:** no fix was attempted. A search of the opener's descendants, or of all processes, is left to try. It would add to the duration of a truncation.

**Test:** `test_first_append_to_an_inherited_log_is_not_cut_without_the_agent` is expected to fail.

Since `822319f6`, the daemon [refuses this set-up](../unsupported-callers.md).
