# `lseek` and `fstat` time out on a file whose size is in the range of the marker

Found by an independent test of the fixes, model-labelled.

## Symptom

Release 0.5.0 [could store](stored-size-marker.md) a size just above the size marker, and answered all calls on such a file. After the upgrade, `lseek(SEEK_END)` fails with EIO at `operation_timeout`.
So does `fstat` while the node has the file open for writing. Reads succeed, and `ftruncate` to another size repairs the file.

## Cause

This follows from the code. `exposes_size_marker` takes the true size for a marker, so `try_begin_reply` [refuses each reply](reply-under-the-size-marker.md).

## Fix

The reply is sent if the size of the file itself is in that range. It has no test, because the current program cannot create such a file; the finder's script makes one with 0.5.0.
