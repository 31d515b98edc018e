# Setting a time without a flush

## Problem

`tar` took 7.4 serial commits for each file: the creation, 1.4 writes, `futimens`, `fchown`, `fchmod`, and two on average for the flush with which `futimens` began. That flush packed the file alone, so the data of a file below one row went inline
through the metanode's log, and needed a compaction of its own later. The flush was there because a write that is applied later would replace the explicit time.

## Options

| Option | Verdict |
|---|---|
| Log the attribute change as a record of the write log | It saves the same commits. But every reader of the permissions, the generation and the times would have to merge dirty records, and replay would have to authorize them. Not built. |
| Apply the dirty records in the transaction of `utimes` | One commit, but all data would go inline. Not built. |
| Ignore a write whose time precedes the explicit change | A later write from a slower clock would be ignored too. |
| **Store the size and the time of the dirty writes, and the sequence number of the last one** | Chosen. A `stat` already commits a size ahead of its mappings. |

The records keep their times, and only the node's summary omits them. Clearing them would be simpler, but a coalesced record could then become durable before the transaction, and a crash would lose both times.

## Result

Each call is still durable, and takes one commit, so a file takes 5.4 by the count of its calls. The timed flush packs the files of 100 ms together.

`bench/daily_jobs.py --job untar_tree --job rsync_tree` wrote 2,000 files in three alternating runs, with disks in memory and a load average of 60 to 130.

| | Before | After |
|---|---|---|
| Compactions | 1,626, 1,631, 1,629 | 307, 297, 355 |
| `tar`, s | 6.9, 7.4, 9.7 | 8.1, 5.5, 7.3 |
| `rsync`, s | 15.0, 14.1, 21.0 | 14.4, 15.1, 13.1 |

The times are within the noise of that machine. Each `utimes` now causes a recall of the node's own delegation for the new generation, which is no message. A file with [buffered writes](../docs/internals/buffered-writes.md) is still flushed.
