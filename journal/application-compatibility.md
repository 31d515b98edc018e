# What real software found

The namespace, attribute and lock code had run only in the simulator and under its own system tests. We ran pjdfstest,
fsx, fsstress, IOR, mdtest, MPI-IO, HDF5, PnetCDF and the shell tools on it. The machine was shared, with a load average
of 65 to 145 on 32 cores, so the timings are rough.

We expected failures from pjdfstest and from ROMIO's data sieving. Neither had any, nor had the other outside suites.
Every defect below came from a test aimed at a suspicion, or from a nearly full or very large file system.

## Zero blocks for a file with data

`stat` asks only the holders of tokens above the committed size. After `ftruncate` to 10 MiB and a write at offset 0 on
another node, it reported `st_blocks = 0` until the flush. `tar --sparse` takes such a file for one hole.

| Option | Cost |
|---|---|
| Ask every writer on every `stat` | One call per writer, for each poll of a checkpoint |
| Report at least one block unless the caller holds the token | The count of an all-hole file changes with the token state |
| **Ask the lower writers only if the answer would be 0, until one has data** | A second round for files without committed data |

## ENOSPC while overwriting a checkpoint

Four nodes rewrote a file of 93% of the capacity in place, six times, in chunks of about 1 MiB. The test passed once and
then failed. Repeated, it failed in 13 of 24 runs. There were two causes.

1. The manager ran two rounds of reclamation and then judged by the free space. Other writers had taken what the rounds
   had freed, and their own old extents were not free yet. Now a free during the rounds defers ENOSPC. We took this for
   the whole cause, but 5 of 24 runs still failed.
2. In those, five disks were full and the sixth had 27 MiB of 112 MiB free. A node had judged that disk slow, because the
   machine was overloaded, and had written 3+2 stripes for 10 s. Each such byte costs a third of a byte of capacity. Now a
   slow disk is avoided by a narrower stripe only while at most a quarter of the capacity is in use, which bounds the loss
   at about 6%, plus one reservation. After that, 24 of 24 runs passed.

The price of the second change: with no more failure groups than one stripe has shards, a disk that stays slow slows
the writers of a fuller file system. A limit of one half would allow a loss of 12%, and never narrowing would give up
the protection on new file systems too. Neither was measured. Widening narrow regions in the background would remove
the trade-off.

## Small overwrites pin rows

A file of 10% of the capacity, with 10% free, got ENOSPC under random 4 KiB overwrites. We suspected a leak, but the
usage levels off: 1.85, 2.15, 2.22, 2.26, 2.23 and 2.21 times the size after each of six passes. That is what rows of four
or five pieces give when a row is reused only after its last piece has died. A cure needs compaction by the metanodes,
which know the owners of a row. It is not built. `docs/compatibility.md` states the cost, and the test checks the multiple.

## Unlink in a shared directory

Eight nodes created a million files in one directory at 2,400 per second, but removed them at about 370. The directory's
metanode fetched the child's tokens and object while it held the directory's attribute token, so those round trips
were serial. It now fetches them first. Removal of 8,000 files after a restart, alternating the binaries, which also differ
by some unrelated commits:

| Run | Before | After |
|---|---|---|
| 1 | 20.4 s | 14.1 s |
| 2 | 20.7 s | 12.5 s |
| 3 | 18.7 s | 9.6 s |

With the change, 32 nodes removed the million at 1,400 per second, which is still slower than creation.
We have not profiled the remainder.

## Failures that were not ours

| Symptom | Cause |
|---|---|
| `rsync -a` left a wrong time on a symbolic link | It ignores nanoseconds without `--modify-window=-1`, on a local disk too. |
| `mdtest -u -z 2 -N 2` got ENOENT | It builds paths from two ranks' numbers, on tmpfs too. |
| `fsx -c` made no progress | It drops the whole machine's caches at each reopen. Do not use it on a shared machine. |

## ESTALE for a moved directory

The model test once got ESTALE from `rmdir`, without any fault. Its runs share their mounts. When a lookup returns a directory that
the kernel has cached under another parent, `__d_unalias` only tries the mount's rename mutex and the old parent's lock, and gives
ESTALE if either is held.
A script that moved a directory 100 times on one node and looked it up on another got no error alone, and 34 while a thread
there renamed an unrelated file between two directories. `7d461c1` got 0 and 4.

| Option | Verdict |
|---|---|
| Invalidate the old entry before answering the lookup | That takes the old parent's lock, which a rename that waits for the lookup may hold |
| Delay the answer while a rename is in progress | The same cycle, and a rename takes the mutex before the daemon hears of it |
| A new node id after each move | Not built: the daemon would have to track each directory's parent as the kernel knows it |

It was a documented limit until [the entries followed remote renames](directory-entries.md). The test repeated a path operation only if it got ESTALE during another thread's rename on that mount.
