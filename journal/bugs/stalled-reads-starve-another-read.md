# Stalled reads starve the read of an intact file

Open. Found by an independent test of 9980b73, model-labelled, in 2 of 2 runs. It is a regression of that commit: caab361 passed its one run. No data was wrong.
The commit stays, because [the bug that it fixed](reader-without-disk-links-blocks-writers.md) was worse: the partition of one reader gave EIO to the writers on healthy nodes.

## Symptom

Three data-only disks are down with `f` = 1, and eight reads of a node wait for files on them. Another file has all its shards on disks that are up, and a second node overwrites its last 8 MiB continuously.
A `pread` of its 96 MiB on the first node, over a link of 200 Mbit/s, gives EIO after 55 s. It takes 9 to 16 s without the stalled reads, and took 46.8 s with one.
A file of 16 MiB passed, and so did a run with only one disk down.

## Cause

`FileReader::read` releases its pin of the data token, and takes none for its next attempt, when the event of `get_next_read_stall` is set. That event belongs to the whole node,
and every stalled read sets it at each retry. So no pin lasts for an attempt, and the writer frees the extents of each attempt before they are read.

## Failed attempt

`ExtentReader` signaled only the reads of the stalled region. It still signaled all reads if the attempt had held its permit of `bytes_in_flight_` for 1 s, because any read may have waited for that permit.
The script of the finder still gave EIO after 55 s, probably because attempts on stopped disks take that long too. That explanation was not verified, and the change was not merged.

## Left to try

Count the bytes in flight so that stalled reads cannot delay other reads. The signal could then be limited to the stalled region without an exception.

## Test

`UnavailableFileTest.ReadOfAnOverwrittenFileSucceedsDuringStalledReads` is an expected failure in the deterministic simulator. `ReadOfAnOverwrittenFileSucceeds` omits only the stalled reads, and passes.
With each of 9 seeds, the read timed out with the stalled reads, and took about 21 s without them.

The first version of the test did not fail: with the default `data_cache_size`, the third attempt succeeded. With a cache of 8 MiB, each attempt reads the file from the disks.
