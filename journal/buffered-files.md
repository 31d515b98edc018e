# Buffered files

Each write took one commit, so a program that writes 8 KiB at a time reached about 18 MB/s, and one writer of 4 MiB calls 700 MB/s with the disks in memory. A prototype that
acknowledged from memory, without any recovery, gained 7 and 2.45 times. The task was to keep that gain, and never to return old bytes after a crash.

## Options

| Question | Options | Choice |
|---|---|---|
| What a crash leaves | Silent loss, as in GPFS, Lustre and CephFS; or an error | An error, from a durable intent. It costs one commit for each window. |
| What a small write does | Append its record without waiting; or merge in memory | Merge. A record for each write would still send each byte to five replicas, and then again to an extent. Not built, so not measured. |
| The space of merged writes (I11) | A preallocation at the leader; or a metadata reservation, so that they can stay inline | The reservation, which logged payloads have already. A preallocation needs a commit of the leader, and a flush that waits for it. |
| The space of a large write | The same reservation; or its extents | Its extents. A reservation has three times the bytes, which a small metadata area lacks. The write can then still fail, if a disk fails on a full file system, and `fsync` reports that. |
| The timer | Logs the data and keeps the intent; or retires it | Retires it, and keeps the bytes bufferable. Otherwise a crash would make the whole unsynced log of a long job unreadable, and the intent would block the trimming of the log. |
| A remote `stat` | Flushes; or reports | Reports, as for dirty writes. Recovery raises the size to the end of the intent, so no size goes backwards. |
| The policy of a file | Changeable, under the attribute token; or fixed at its creation | Fixed. It comes with the reply to `open`, so a durable file pays no message for it. |
| The first writes | Buffered; or durable | The first two are durable. A file with one write would otherwise take two commits for one. |

## Results

`bench/buffered_writes.py` with 6 block servers and the disks in memory, in MB/s with the final `fsync`. The buffered runs also had the unmerged [kernel cache](kernel-cache.md), which does not apply to open files. The modes alternated three times at a load of 60 to 111 on 32 cores, so the block servers lacked processors.
**No figure is from an idle machine, and the targets of 100 MB/s for the 8 KiB loop and 2,000 MB/s for large writes are not shown.**

| Calls | Durable | Buffered |
|---|---|---|
| Append of 64 bytes | 0.1; 0.1; 0.2 | 1.3; 1.7; 0.7 |
| Write of 8 KiB | 12.7; 19.8; 26.4 | 58.5; 64.9; 43.6 |
| Read and write of 8 KiB | 11.6; 13.7; 18.0 | 33.7; 36.3; 37.5 |
| Write of 128 KiB | 74; 56; 62 | 108; 150; 124 |
| Write of 4 MiB | 262; 233; 266 | 279; 321; 232 |

Of the 28,468 writes of `bench/daily_jobs.py`, 20,782 were buffered, under 787 intents. [Its times](kernel-cache.md#results) fell for Fortran output and HDF5. They did not for NetCDF-3,
probably because `ncatted` moves synced bytes within the file, which stays durable. It does so backwards, so each write also fetched the block map. [`patches/buffered-overwrite-check.patch`](patches/buffered-overwrite-check.patch), with the base commit `76d62373`, omits that request for cached data. Its gain is not measured.

In a run of `dd` with 128 KiB and 4 MiB, the node flushed 185 times in 5.6 s, where its timer gives 56, and 152 of 3,200 writes were durable. So it was under log pressure. The likely cause is the metadata
reservation of merged writes, which lasts until their flush. Returning it once a batch is packed is the next thing to try.

## Mistakes

- The pause that ends buffering was first measured between the starts of two writes. A disk with writes of over 100 ms would never have got a buffered one. A simulated cold start showed that.
- In the first workload of the simulator, all nodes shared three files. Revokes then retired each intent at once, and only 1 of 60 seeds lost one. With a file for each client, 38 of 200 do.
- That workload took a writer for alive if no node had seen its expelled state, and reported 2 of 200 seeds wrongly. It now asks the view about each writer.
- The first test of the log's trimming passed without its guard, because two older records held the log.

- An independent test (model-labelled) found that `fsync` on another node returned 0 after the writer's death had lost its writes. The design had relied on the reader's EIO, but a job that trusts that `fsync` deletes its previous checkpoint.
  The simulator's workload excused the writes of ended incarnations, so it could not find this. See [the fix](bugs/remote-fsync-ignored-lost-writes.md).
- The same test found that the retirement of an intent depends on the flush of the records, which a shared file can defer. A crash then lost writes that were 1.9 s old. See [the fix](bugs/deferred-flush-deferred-intent-retirement.md).

## Checks

A power loss after each of 774 events of one program, about 800 seeds of `simulate --buffered` (with lapses, quotas, timeouts, full metadata, and all files buffered), a Spin model, and a test for each of its 18 guards.
fsx ran 18,000 operations with three sizes, of which about 1,600 were buffered writes. The differential test ran 81 rounds in a buffered directory, but its rounds are too short to buffer writes.

## Not built

A CREATE that returns before its commit, and buffered changes of attributes. `tar` and `rsync` therefore gain nothing. Each extending write also still inspects its caller in `/proc`.
