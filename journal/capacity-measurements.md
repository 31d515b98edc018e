# Petabytes, millions of files, and full disks

These are single runs of versions before 0.5.0.

## Large file systems

`bench/large_table.py` fills the [region table](../docs/internals/region-table.md) of 12 block servers with sparse disks in memory, through the
ordinary requests and without payloads. It then kills the leader while the node has no open region, and deletes a file that interleaves
3 million extents of 700 ranks. Each row is one run, on a machine with a load of 50 to 70 on 32 cores.

```sh
sudo python3 bench/large_table.py 100 900
sudo python3 bench/large_table.py 100 --min-write-size 47008 --max-write-size 47008
```

| Stored | Regions, each with one range | First write after `SIGKILL` | Largest manager | Longest event loop turn | Deleting 3 TB |
|---|---|---|---|---|---|
| 100 TB of 1 to 8 MiB writes | 373,376 | 3.5 s | 140 MiB | 13 ms of CPU | |
| 1 PB of them | 3,732,098 | 3.6 s | 144 MiB | 14 ms | 3.7 s |
| 100 TB of 47,008-byte writes (2.1 billion) | 388,224 | 3.7 s | 139 MiB | under 10 ms | 3.4 s |
| Target | | 6 s | 8 GiB | 50 ms | 30 s |

A repetition with `5dd2b6a`, at a load of 90 to 110, gave 3.7 s, 160 MiB and 29 ms for the failover at 1 PB, and 5.4 s for the deletion. At 100 TB
it **missed** the limit of a turn, with 59 ms, and with 98 ms during the fill. Later in that fill the machine ran short of memory, and all
processes had turns of 1 to 2 s.

The election takes 3.5 s of the failover. 10 PB is **extrapolated**: a new leader reads the same few pages, in a tree that has at most
one more level.

### Large files

`bench/large_file.py` maps one file in the same way, on 12 block servers with 3 replicas. This is one run, at a load of about 95, with all metadata in the disk logs.
The sparse disks keep every byte that the logs have written, which is tens of GB.

```sh
sudo python3 bench/large_file.py 1024 --write-size 32000003
```

| File | Extents | Regions | Metadata on each disk, with the region table | Metanode's peak memory | Deletion |
|---|---|---|---|---|---|
| 1 PiB | 37.8 million | 4.2 million | 320 to 367 MiB | 98 MiB | 317 s |

An extent of 1 MB takes 11.2 bytes in each replica, measured with 3 million of them. A file of 1 PiB in such extents is **extrapolated**: 12.6 GB in each replica,
[spread](../docs/internals/object-partitions.md) over all disks.

## Many files

`bench/many_files.py` creates files through 8 mounts, 1,000 in each directory. One in 50 has 32 bytes, and the others are empty. Each of the 3 block servers holds
every file, on a disk in memory. Both columns are single runs on a machine with a load of 56 to 132 on 32 cores, which decides the rates and latencies. The larger
run preceded several [improvements](metadata-growth-design.md#what-went-wrong).

| | 10 million files | 3 million files |
|---|---|---|
| Creations per second, in each tenth | 7,100, 9,100, 10,500, 6,200, 6,900, 4,400, 5,400, 5,700, 5,300, 6,900 | 4,500 to 5,700 |
| Metadata on each disk | 628 MB | 193 MB |
| Largest block server during creation | 144 MiB, from the second million on | 123 MiB |
| Longest event loop turn during creation, in CPU time | 104 ms, and once 1,179 ms | 45 ms |
| `stat` of a random file: median, p99 | 3.5 ms, 28 ms; with the first million 2.7 ms, 20 ms | 4.0 ms, 38 ms |
| Healthy after `SIGKILL` and a start | 0.6 to 1.3 s | |
| The same after it has missed 2,000 changes of random files | | 5.6 to 5.9 s, with 243 MiB and a turn of 139 ms |
| Healthy after a wipe | 347 s | 20 s |

Promotions have since got a turn each. With 500,000 files at a load of 47, the creation rate was then 16,600 per second, and the restart with missed changes took up to
2.6 s, with a turn of 54 ms.

A billion files are **extrapolated**. With 5 replicas on 40 disks, each disk holds 125 million entries in 8 GB of [pages](../docs/internals/metadata-pages.md). The
records of that many pages take 33 MiB and 1.2 s at a start, which was measured without their contents. A `stat` still reads one page for each block. A wiped disk
would take 14 minutes at the rate of the last row.

## Space efficiency

`bench/space_efficiency.py` fills a cluster of two nodes and six disks of 64 MiB (4 + 2, 5 replicas). Shares are of the free space that `df` showed first. Each but the last is one run.

```sh
sudo python3 bench/space_efficiency.py writes files overwrites appends preallocation
```

| Case | Result | Target |
|---|---|---|
| Writes of 1,500 bytes with gaps | 95% | 80% |
| Files of 1,500 bytes | 76% (**missed**) | 80% |
| The same on disks of 256 MiB, from four nodes | 78% (**missed**) | 80% |
| The same on five disks of 64 MiB (4 + 1, 3 replicas) | 82% | 80% |
| Random overwrites of 4 KiB | 1.20 times their size at once, 1.06 after a minute | 1.3 |
| Appends of 16 KiB from 8 threads | 0 of 117 MB inline after an unmount | 0 |
| First writes of preallocated ranges, after metadata has taken the free space | No ENOSPC in 8 runs. A [rare case](../docs/compatibility.md) remains possible. | Never |

The metadata of a small file is 94 bytes in each replica, and took 122 to 135 in these runs, with the log's record headers and the unused ends of pages.
Without those, the **computed** limit is 83% with 5 replicas, and 87% with 3 ([details](metadata-encoding.md)).
