# The kernel's cached file size

[Node ids](node-ids.md), [exact sizes](exact-sizes.md), [page reads](page-reads.md) and [io_uring requests](io-uring-requests.md) record what came after this.

## Problem

The kernel keeps a size per inode and acts on it as if no other node existed. Each correction below was removed
in turn, and its test in `tests/system/test_fuse_size.py` failed:

| Without | Result |
|---|---|
| The check of truncations | A failed libaio or io_uring write emptied a file that another node had written (6 of 6 cases) |
| The write flags from `/proc` | `RWF_APPEND` overwrote another node's records, and `RWF_NOAPPEND` appended |
| `NOTIFY_STORE` before a GETATTR reply | The second `lseek(SEEK_END)` of the test was stale |

## Spurious truncation

| Option | Verdict |
|---|---|
| Refuse a size change after a failed WRITE on the handle | Misses EFAULT, which sends no WRITE |
| Mirror the cached size, and refuse a truncation to it | The mirror cannot be exact, because the kernel drops replies that overlap others; and `ftruncate` to that size is legitimate |
| Require `ftruncate` in `/proc/TID/syscall` | Exact, but refuses `IORING_OP_FTRUNCATE`, and every truncation if the daemon may not trace the caller |
| Require the GETXATTR of `security.capability` that the VFS sends before a real truncation | Needs no permission, but the VFS skips it after `fallocate` until the next attribute reply |

The last two are combined: `/proc` decides if it shows `ftruncate` or `io_submit`, and the GETXATTR otherwise. The
remaining doubt is resolved by refusal, since EPERM loses no data.

## Append flags

Checking only writes at the cached size and below the true size needs that mirror, and a size round in the
cluster. Checking every write is simpler and also covers `RWF_NOAPPEND`. It costs 2.5 to 3.3 us of CPU time with
a descriptor kept per thread, against 9.0 to 9.3 us with open, read and close. Median latency of a 100-byte write
(disks in memory, load average near 100 on 32 cores, three alternating runs): 213, 172 and 334 us with the check,
228, 148 and 273 us without; the noise exceeds the difference.

The expected difficulty, a caller that has not gone to sleep yet and shows as "running", did not occur in those
4,500 writes. The retry for it stays.

## lseek(SEEK_END)

`NOTIFY_STORE` is the only message that raises the cached size, and it carries data.

| Option | Verdict |
|---|---|
| Store the last byte, read under a token | Revokes the writer on each `lseek` |
| Store it without a token, and invalidate the page | The invalidation makes the kernel drop the GETATTR reply, which hides a truncation |
| Store an arbitrary byte | Corrupts a cached page |
| Store one byte from a null pointer | The kernel raises the size, and then fails the copy with EFAULT |

The last needs no read at all. It depends on the kernel's order of steps, which two tests check. It passes
through the notifier thread, so it costs two thread switches: the median `lseek` took 87 to 2,038 us under the
load above, and `fstat` 17 to 167 us.

## Short io_uring reads

A test found that a 100-byte io_uring read of the 5-byte file `first` returned 100 bytes, `firstfirst...`, after 20
READs at offset 0. io_uring continues a short read, and the kernel's asynchronous path for direct I/O does not
advance the offset. libaio is not affected, since it does not continue.

`FUSE_ASYNC_DIO` should avoid the continuation, but callers of writes would no longer be blocked, and `/proc`
would describe some other call; it was not tried. The adapter remembers short reads instead, and answers a READ
of the remaining size at the same offset from the same thread with end of file, unless `/proc` shows an ordinary
read call. An odd `max_read` makes the parts of a larger call recognizable.
