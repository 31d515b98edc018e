# Several ranks on one mount

## Problem

4 nodes with 8 ranks each reach 75 to 80% of the checkpoint rate of 32 nodes. The kernel takes the inode lock exclusively
for a write beyond its cached size, so a mount has one write in flight: the median write takes 128 ms, of which about
seven eighths are the wait for the other ranks.

## Options

Only the cached size decides, and the daemon can raise it ([fuse-cached-size.md](fuse-cached-size.md)). Both prototypes did
so at most every 10 ms while large writes arrived. MB/s without the monitor, on an idle machine: median (worst) of six
checkpoints on three clusters.

| Cached size | Rate | Median write, ms | Median append, ms |
|---|---|---|---|
| Unchanged | 1,098 (870) | 119 to 134 | 3 to 4 |
| Raised to the true size | 1,094 (964) | 110 to 145 | 4 to 6 |
| Raised to 1 GiB beyond the write | 1,305 (1,073) | 26 to 31 | 84 to 96 |

32 nodes reached 931 to 1,712 MB/s on the same clusters, with a median of 1,423.

We expected the true size to free at least the mounts that lag behind. It gained nothing, probably because they then catch
up until they extend the file too.

An inflated size makes the writes parallel. The ranks then queue for the progress log, whose appends take its lock
exclusively.

## Choice

No change. The inflated size gains 19%, but `lseek(SEEK_END)` can return the cached size, so an application could see a size
that never existed. An application gets the parallel writes safely by calling `ftruncate` with the final size first.
