# A small io_uring read mixed two writes

**Found by** an independent history test, model-labelled: a 64 KiB read across the end of a growing file began with write 36 and ended with write 37.

## Cause

io_uring continues a short read with a request for the remainder (`__io_read`), and the daemon answered that from a new snapshot. On kernels with the offset defect
the continuation was already refused, so the case passes there, as on 7.3.0-fc-v793. The project's own test had accepted the torn result for the other kernels.

## Fix

A continuation equals the second call of any loop that fills a buffer, so what is done to it is also done to such loops of untraceable callers.

| Option | Result |
|---|---|
| Always EINTR, as with the defect | `fread` in a container would fail at the end of every file. |
| Answer with the end of the file | A wrong result for a new call |
| EINTR if it finds data | A reader of a growing log would get errors. |
| Read both parts at once, and EINTR only if the first part has changed | Chosen. A log that only grows gives no error, and the joined result is one snapshot. |

The daemon keeps a CRC-64 of each short read of an unknown call, not its data, so no memory bound is needed. It costs that checksum, and a second read if the file has grown between the two requests.

**Tests:** `test_read_of_a_file_that_is_overwritten_and_extended_shows_one_write`, and `test_read_across_the_end_is_atomic`, which no longer accepts a mixture. On Debian's 6.12.124 in QEMU, which has no defect without `O_DIRECT`, both fail on `caab361` and pass with the fix.
