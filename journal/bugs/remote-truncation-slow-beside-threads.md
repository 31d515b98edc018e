# A remote truncation inspects a process once for each opening thread

**Superseded.** The inspection at a truncation is deleted: see [ambiguous io_uring writes](../ambiguous-io-uring-writes.md).

Found by an independent test of 735029c, model-labelled.

## Symptom

256 threads had one `O_WRONLY` descriptor of a file each. `ftruncate` on another node took 170 to 181 ms in 2 runs, against 3 ms if one thread opened all 256.
It is a regression: an earlier unreleased build took 1.5 ms. The load average was near 200. The released commits were not run.

## Cause

`watch_size_for_ring_writer` cached its negative results only by thread ids.

## Fix

A process without an io_uring queue is inspected once for each truncation, and an exited thread not at all. `tgkill` with the signal 0 assigns a thread to its process without blocking.
The first guess was that the key must be the descriptor table. But the inspection reads the mappings, which all threads of a process share. The cost is one more read of `/proc` for each process.

## Test

`test_remote_truncation_does_not_inspect_an_opener_for_each_descriptor[many_threads]` in `tests/system/test_write_only_sizes.py` counts the daemon's read calls.
