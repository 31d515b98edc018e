# Locks and size limits used a stale size on a node without readers

Found by independent client and application tests, model-labelled.

## Symptom

- Two nodes had a log open with `O_WRONLY`, and both got an exclusive lock on the 100 bytes at `SEEK_END`.
- A job under `ulimit -f` appended to a log that another node truncated regularly. At a size of 48,576 bytes and a limit of 1 MiB, one record was cut, and the next append got SIGXFSZ.

## Cause

Only a node with a reader is told of size changes. `flock_to_posix_lock` and `generic_write_checks` use the kernel's cached size before any request.

## Fix

- A lock, unlock or `F_GETLK` on a file without readers is inspected, and a range relative to `SEEK_END` is computed again from the true size. The size marker already needed that.
- A writer that has a finite `RLIMIT_FSIZE` when it opens the file, or is a 32-bit program, watched the size like a reader. That [was undone](limited-appender-killed-by-marker.md).
- That missed a limit that is set after the open, as by a batch system. An append that ends below the cached size now starts a correction of that size. Only the first append after
  a truncation still meets the stale size.
- A later tester got two holders through `O_RDWR` descriptors too, from the supervisor's size marker. The first fix had kept the condition that only the optional marker is corrected.
  Every lock that starts above 2^62 is now inspected.

Watching the size for every writer would be exact in all cases. It would also announce each append of the shared log to 700 nodes, and was not chosen.

| Other uses of the cached size | Result |
|---|---|
| `RLIMIT_FSIZE` in `ftruncate` and `fallocate`, and the 2 GiB limit without `O_LARGEFILE` | Stale since the second change was undone |
| `lseek` with `SEEK_END`, `SEEK_DATA` or `SEEK_HOLE` | Sends a request |
| The source of a copy | Is open for reading |
| `FIONREAD` on an `O_WRONLY` descriptor | Stale, as the position after an append is |
| A negative `l_start` from `SEEK_END` that exceeds the cached size | EINVAL, without a request. Open. |

## Cost

One inspection for each `fcntl` lock call on a file without readers.

## Test

`tests/system/test_write_only_sizes.py`
