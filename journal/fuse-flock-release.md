# flock and the asynchronous RELEASE

## Problem

`close` returns before the kernel sends the RELEASE that ends a `flock` lock. HDF5 takes a non-blocking `flock` on
each open, so an open on another node just after a close can fail. Without a correction,
`test_flock_released_by_close_is_free_at_once` fails with EAGAIN.

## Options

| Option | Verdict |
|---|---|
| Unlock on FLUSH, which is synchronous | Wrong: the close of a duplicate, and every exec, send FLUSH too |
| Ask the holder's node to drain its kernel queue before a conflict is reported | Exact, but a new message and a dependency of the lock service on FUSE |
| Wait 200 ms for the lock before a conflict is reported | Chosen. A true conflict is 200 ms slower, and a RELEASE that is delayed for longer still gives EAGAIN |
