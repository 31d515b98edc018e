# Measurements on one machine

These tables were the manual's performance page. Only the first four sections measure a version with exact sizes. All later tables are of commit `6f252e7`,
an ancestor of `d6dd66b`, and opened the checkpoint with `O_WRONLY`. The samples are in [results.csv](earlier-measurements/results.csv).

## The runs of 0.5.0

[Performance](../docs/performance.md) has the method and the commands. Each cell lists its runs in order, in MB/s, and each series had its own machine. Every byte was verified.

| Series | Commit | Checkpoint, 16 mounts | Terrain | Read-back | 47,008-byte records | 2 x 16 ranks | 250-byte writes |
|---|---|---|---|---|---|---|---|
| 1, warm-up | `d6fd493` | 1,132 | 5,926 | 4,640 | 117 | 979 | 12.52 |
| 1, warm-up | `ee28274a` | 1,630 | 7,253 | 4,921 | 147 | 1,864 | 16.25 |
| 1 | `d6fd493` | 2,615; 2,755; 2,953 | 6,516; 6,585; 6,320 | 4,569; 4,733; 4,718 | 145; 145; 141 | 1,765; 1,470; 1,875 | 13.19; 11.95; 12.04 |
| 1 | `ee28274a` | 3,647; 3,432; 3,854 | 7,273; 6,369; 7,819 | 5,432; 5,127; 5,543 | 163; 166; 175 | 1,958; 2,300; 2,498 | 16.08; 15.04; 15.58 |
| 2 | `6a4cbf7` | 1,476; 692; 2,279 | 5,379; 1,477; 4,152 | 4,343; 1,031; 3,068 | 195; 25; 152 | 2,044; 848; 2,103 | |
| 2 | `ee28274a` | 2,867; 3,879; 3,649 | 6,955; 7,151; 7,690 | 5,455; 5,652; 5,644 | 155; 185; 163 | 2,133; 2,746; 2,537 | |
| 3 | `6a4cbf7` | 2,204; 2,662; 2,889 | 4,598; 5,126; 5,261 | 3,741; 4,190; 4,219 | 96; 127; 147 | 1,307; 1,636; 1,558 | |
| 3 | `66134a06` | 2,580; 3,036; 3,344 | 5,642; 5,858; 5,434 | 4,191; 4,607; 4,899 | 138; 151; 159 | 2,041; 1,963; 2,214 | |

The manual takes `6a4cbf7` from series 3, the earliest, because series 2 had no warm-up and was disturbed. The virtual CPUs waited for the host for 1, 906 and 34 s in the runs of `6a4cbf7`,
and for 500, 40 and 5 s in those of `ee28274a`, against at most 11 s in series 1. The first two runs of `ee28274a` also ran the plans with CephFS.
The first daily plan was killed after 265 s, before CephFS had a result, and may have left Ceph daemons running. The first forecast plan reached its timeout of 75 s before CephFS's terrain result.

The single run of the daily jobs, in seconds:

| Job | ext4 | GyreFS | With `use_kernel_cache` | Also buffered |
|---|---|---|---|---|
| `untar_tree` | 0.047 | 5.27 | 4.24 | 4.11 |
| `scan_tree` | 0.025 | 2.78 | 0.78 | 0.72 |
| `rsync_tree` | 0.133 | 5.99 | 5.64 | 5.87 |
| `remove_tree` | 0.041 | 1.27 | 1.28 | 1.21 |
| `import_numpy` | 0.490 | 3.98 | 1.45 | 1.44 |
| `postprocess_netcdf3` | 0.084 | 5.02 | 4.93 | 4.31 |
| `write_fortran_output` | 0.206 | 2.09 | 2.01 | 1.17 |
| `update_workflow_database` | 0.247 | 4.75 | 4.12 | 4.11 |
| `clone_and_build` | 0.534 | 3.86 | 2.77 | 3.18 |
| `write_parallel_hdf5` | 0.069 | 2.40 | 2.04 | 1.04 |
| `rotate_checkpoints` | 0.494 | 1.21 | 1.18 | 0.91 |

### Earlier commits of 0.5.0

`8f8775db` alternated with the previous release three times, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each run had new clusters with 6 block servers in `/dev/shm`
and default settings. Figures are medians, with the range. The checkpoint of 16 mounts rose from run to run for both versions, while the machine's memory was still cold.

| Measure | `d6fd493` | `8f8775db` | Target |
|---|---|---|---|
| Checkpoint of 4 GiB, 16 mounts, MB/s | 2,539 (1,503 to 3,122) | 3,027 (1,396 to 3,785) | 4,260, **missed** |
| Its terrain read, MB/s | 6,227 (5,863 to 6,807) | 6,853 (6,483 to 7,531) | |
| Its read-back, MB/s | 4,794 (4,575 to 5,019) | 5,680 (5,315 to 5,700) | |
| CPU time of all daemons for such a checkpoint, s/GB\* | 6.7 (6.7 to 7.9) | 5.3 (5.1 to 6.2) | 4, **missed** |
| Its rate under a quota, against that without\* | | 0.99 (0.87 to 1.05) | 0.97 |
| Its rate with ten snapshots, against the run before them | | 1.09 (1.02 to 1.17) | 0.97 |
| Checkpoint of 4 GiB, 2 mounts x 16 ranks, MB/s | 1,234 (973 to 1,489) | 2,475 (2,414 to 2,523) | 3,250, **missed** |
| Its read-back, MB/s | 4,506 (4,268 to 4,624) | 4,720 (4,597 to 4,886) | |
| Extending writes of 250 bytes per second, 22 mounts x 32 ranks | 46,000 (42,000 to 46,000) | 54,000 (52,000 to 64,000) | 100,000, **missed** |
| Their read-back, MB/s | 19 (18 to 19) | 42 (39 to 45) | |
| One writer that reads and writes 8 KiB in turn, MB/s; in `8f8775db` a [buffered file](../docs/buffered-files.md) | 13 (13 to 13) | 37 (34 to 38) | 100, **missed** |
| The same for writes of 4 MiB | 753 (733 to 786) | 2,159 (1,965 to 2,276) | 2,000 |

```sh
gyrefs cluster up DIR --nodes 16 --disk-size 4GiB    # Or 2 nodes with --block-servers 6, or 22 nodes
gyrefs bench forecast DIR/mnt/* --size 4GiB --json   # After one warm-up
gyrefs bench forecast DIR/mnt/* --size 4GiB --terrain-size 0 --ranks-per-mount 16 --json
gyrefs bench forecast DIR/mnt/* --size 40MiB --terrain-size 0 --ranks-per-mount 32 --no-log --min-region-size 200 --max-region-size 300 --json
python3 bench/buffered_writes.py DIRECTORY
sudo python3 bench/many_nodes.py open append --mount-counts 700 --directory /dev/shm --disk-size 2GiB
sudo python3 bench/checkpoint_faults.py metanode leader rack leader+metanode partition
```

\* Of `d3893dae`, in an earlier series that ran `--phases checkpoint` alone and verified no data. The other rows verified every byte.

These are single runs of `3f58fc79` on such a machine:

| Measure | Result | Target |
|---|---|---|
| 64-byte appends per second, 700 mounts | 36,500 | 100,000, **missed** |
| The last `open` of 700 mounts x 24 ranks, two runs | 4.0 and 3.03 s | 3 s, **missed** |
| Longest call of a checkpoint on 256 mounts if the metanode, the leader or a rack loses power | 4.4, 2.6 and 4.3 s | 5 s |
| The same for the leader and the metanode together | 5.2 s | 8 s |
| The same if a third of the nodes cannot reach the others | 8.6 s | 10 s |
| The rate of the others during 20 s with one slow link | 0.62 | 0.8, **missed** |

## Cost of the fixes since caab361

`0e7e575` alternated with `caab361` three times, on an otherwise idle virtual machine with 32 cores and Linux 6.18. Each run had new clusters with 6 block servers in `/dev/shm` and
default settings. Every byte was verified, and no node was expelled. Figures are medians, with the range.

| Measure | `caab361` | `0e7e575` | Ratio |
|---|---|---|---|
| Checkpoint of 2 GiB, 16 mounts, MB/s | 3,214 (1,363 to 3,375) | 2,914 (2,625 to 2,955) | 0.91, within the range |
| Its terrain read, MB/s | 7,554 (6,447 to 7,786) | 6,309 (6,027 to 6,333) | 0.84 |
| Checkpoint of 5 GiB without a terrain file, 700 mounts, MB/s | 1,166 (683 to 2,353) | 1,592 (913 to 1,742) | Within the range |
| 47,008-byte records, 16 mounts, MB/s | 187 (167 to 194) | 152 (140 to 155) | 0.81 |
| 64-byte appends per second, 16 mounts | 13,389 (13,208 to 14,170) | 9,522 (9,106 to 10,026) | 0.71 |
| The same, 700 mounts | 38,182 (37,146 to 38,425) | 22,121 (19,040 to 23,888) | 0.58 |

```sh
gyrefs cluster up DIR --nodes 16 --disk-size 2GiB    # Or 700 nodes and 3GiB
gyrefs bench forecast DIR/mnt/* --size 2GiB --json   # After one warm-up
gyrefs bench forecast DIR/mnt/* --size 512MiB --terrain-size 0 --min-region-size 47008 --max-region-size 47008 --json
gyrefs bench append DIR/mnt/* --json
```

The [authentication of frames](bugs/unauthenticated-frames.md) reads every byte once more at both ends.
Appends to a file that another node reads with `sendfile` [search all threads of that machine](bugs/incomplete-splice-barrier.md),
and can be a hundred times slower. The other sections predate these fixes, which were not measured on separate machines.

## Stripes on one machine

Commit `e0abaa1` alternated with a baseline on an otherwise idle virtual machine with 32 cores, whose host is shared. The clusters had 16 mounts,
default settings, and 6 block servers unless stated, all on one disk or in memory. Every byte was verified. Figures are medians of three runs in MB/s,
with the range. The baseline is `d6dd66b` in the first two rows, and `8f8e13f` in the others. "Uncertain" is a lower median with overlapping ranges.

| Measure | Baseline | `e0abaa1` | Ratio | Target | Met |
|---|---|---|---|---|---|
| Checkpoint on 24 servers, disk | 1,009 (984 to 1,081) | 932 (916 to 1,144) | 0.92 | 1.25 | **No** |
| Cold read-back on 24 servers, memory | 5,596 (5,374 to 5,661) | 4,754 (4,242 to 4,764) | 0.85 | 1.5 | **No** |
| Checkpoint, disk | 1,336 (1,273 to 1,355) | 1,220 (1,211 to 1,354) | 0.91 | 1 | Uncertain |
| Checkpoint, memory | 3,320 (1,427 to 3,335) | 3,496 (3,083 to 3,513) | 1.05 | 1 | Yes |
| Terrain, disk | 6,101 (6,072 to 6,430) | 7,670 (6,884 to 7,866) | 1.26 | 1 | Yes |
| Terrain, memory | 5,802 (5,122 to 5,880) | 7,477 (6,946 to 7,664) | 1.29 | 1 | Yes |
| Read-back, disk | 2,894 (2,889 to 3,200) | 2,177 (2,094 to 2,368) | 0.75 | 1 | **No** |
| Read-back, memory | 4,115 (3,994 to 4,752) | 5,452 (4,992 to 5,482) | 1.32 | 1 | Yes |
| 47,008-byte records, disk | 146 (142 to 164) | 139 (127 to 152) | 0.96 | 1 | Uncertain |
| 47,008-byte records, memory | 241 (218 to 292) | 294 (231 to 296) | 1.22 | 1 | Yes |
| 64-byte appends per second, disk | 7,250 (6,962 to 8,001) | 9,368 (8,566 to 10,015) | 1.29 | 1 | Yes |
| 64-byte appends per second, memory | 10,793 (9,737 to 11,085) | 13,995 (9,892 to 14,778) | 1.30 | 1 | Yes |
| Single writer, disk | 537 (496 to 562) | 506 (464 to 580) | 0.94 | 1 | Uncertain |
| Single writer, memory | 743 (621 to 804) | 788 (724 to 826) | 1.06 | 1 | Yes |
| Read-back with 2 of 6 servers dead, disk | 2,818 (2,730 to 2,962) | 2,378 (2,350 to 2,664) | 0.84 | 1 | **No** |
| Read-back with 2 of 6 servers dead, memory | 3,766 (3,620 to 4,700) | 4,870 (4,143 to 5,081) | 1.29 | 1 | Yes |
| Read-back with 2 of 24 servers dead, disk | 2,735 (2,644 to 2,868) | 2,334 (2,332 to 2,536) | 0.85 | 1 | **No** |
| Read-back with 2 of 24 servers dead, memory | 4,600 (2,054 to 4,613) | 4,653 (2,826 to 4,987) | 1.01 | 1 | Yes |

The [journal](stripes-on-one-machine.md) has the commands and every run. The single writer's read-back in memory is also slower (0.90 of
`8f8e13f`), as are the read-back from disk (0.74 of `d6dd66b`) and the checkpoint in memory (0.92) on 24 servers. No miss has been profiled.

## Requests of 1 MiB

Kernels before 6.13 limit a request to 1 MiB, so this is what [most distributions](../docs/kernels.md) get. The target is 85% of the checkpoint's
throughput. It is **met on disk**, and **just met** with disks in memory. Figures are medians of six runs, with the worst in parentheses.

| Checkpoint, MB/s | `fuse_request_size = "32MiB"` | `"1MiB"` | Ratio of the medians | Paired ratios |
|---|---|---|---|---|
| Disk | 1,203 (1,142) | 1,107 (1,053) | 0.92 | 0.87 to 0.99 |
| Memory | 3,280 (2,884) | 2,795 (2,491) | 0.852 | 0.846 to 0.876 |

Commit `398afb4` ran the cases in random order, on an otherwise idle virtual machine with 32 cores and Linux 6.18. Each run had a new cluster
in `/var/tmp` or `/dev/shm`, and is the mean of two verified checkpoints after one warm-up. Writes have 1 to 8 MiB. The block servers have since
become [10% faster on disk](disk-io.md#on-a-cluster), and the comparison was not repeated with them.

```sh
gyrefs cluster up DIR --nodes 16 --disk-size 1GiB --set fuse_request_size=1MiB
for seed in 1 2 3; do gyrefs bench forecast DIR/mnt/* --size 2GiB --terrain-size 0 --seed $seed --json; done
gyrefs cluster down DIR
```

## Method

- One virtual machine: 32 AMD EPYC cores, 125 GiB, Linux 6.18, and one virtio disk with ext4 that all servers share.
- Three rounds. Each ran the baseline, the peers, the probes and GyreFS in turn, on new clusters.
- Default settings, 6 block servers (4 + 2 erasure coding) and 16 nodes unless stated.
- The peers have 6 servers and three copies, which is the same fault tolerance. [Their settings](../bench/peers/README.md).
- A checkpoint has 4 GiB on GyreFS and 256 MiB on the peers, but 64 MiB on CephFS with the monitor. Every byte is
  verified, from another mount if there is one.
- Figures are medians of the three runs, with the worst in parentheses. A ratio is that of the medians.
- The machine was otherwise idle, but its host is shared. The worst run is often 20% below the median, and up to 53%,
  so a ratio within 20% of its target is uncertain.

## Roofline

| Probe | Result |
|---|---|
| Disk, O_DIRECT: first write, overwrite, read | 1,679 (1,516), 1,849 (1,769), 1,890 (1,827) MB/s |
| Disk, synced 4 KiB writes: one stream, six streams | 6,462 (6,430), 15,330 (15,226) per second |
| FUSE without a file system, one process: write, read | 3,235 (3,031), 2,187 (1,655) MB/s |
| The same, 4 KiB reads | 13,262 (12,580) per second |
| Loopback TCP, one connection | 1,787 (1,559) MB/s |

With checksums, 4 + 2 coding writes 1.506 bytes for each byte, so the overwrite rate allows 1,228 MB/s. The probe is
an estimate and not a strict bound: single checkpoints exceed it by up to 25%, and their read-back by up to 58%.

## Targets

Throughputs are in MB/s.

| Measure | Result | Compared with | Ratio | Target | Met |
|---|---|---|---|---|---|
| Durable checkpoint | 1,266 (1,162) | GlusterFS, 144 (139) | 8.8 | 5 | Yes |
| | | CephFS without the progress log, 174 (171) | 7.3 | 5 | Yes |
| | | Roofline, 1,228 | 1.03 | 0.85 | Yes |
| The same without the progress log | 1,460 (1,235) | CephFS, 174 (171) | 8.4 | | |
| First checkpoint of a new cluster | 1,011 (934) | First-write roofline, 1,115 | 0.91 | | |
| Checkpoint with three copies (2 GiB) | 668 (449) | Roofline, 614 | 1.09 | | |
| Shared file | 1,220 (1,119) | File per node, 1,239 (1,110) | 0.98 | 0.95 | Yes |
| Misaligned | 1,220 (1,119) | Aligned, 922 (893) | 1.32 | 0.95 | Yes |
| With the monitor | 1,220 (1,119) | Without, 1,228 (1,109) | 0.99 | 0.95 | Yes |
| Revokes per 47,008-byte write, first step included | 0.0017 (0.0019) | | | 0.01 | Yes |
| 47,008-byte interleaved records | 122 (99) | CephFS, 64 (59) | 1.9 | 5 | **No** |
| All nodes read the terrain, node caches cold | 8,052 (6,792) | CephFS, 5,567 (5,475) | 1.4 | 3 | **No** |
| The same, first pass after the write | 6,052 (4,510) | CephFS, 5,665 (5,318) | 1.1 | | |
| Checkpoint read-back, all GyreFS caches cold | 2,699 (2,063) | Disk, 1,890 | 1.43 | | |
| One node writes | 397 (352) | Roofline, 1,228 | 0.32 | 0.7 | **No** |
| One node reads | 1,600 (1,118) | Disk, 1,890 | 0.85 | 0.7 | Yes |
| 4 nodes with 8 ranks each | 904 (582) | 32 nodes, 1,357 (861) | 0.67 | 0.8 | **No** |
| One block server dead | 911 (738) | Healthy, 1,266 (1,162) | 0.72 | 0.7 | Yes |
| One block server ten times slower (2 GiB) | 1,079 (649) | Healthy, 1,172 (1,029) | 0.92 | 0.7 | Yes |
| Tenth cycle, each deleting the last (2 GiB) | 1,277 (889) | First cycle, 922 (625) | 1.39 | 1 | Yes |
| Idle node | 13.1 MiB, 7 threads | | | 32 MiB, 12 | Yes |

- The first round missed three targets that the medians meet: one reader (0.59), the dead server (0.64) and the slow
  server (0.63). Writing around a slow server also [needs free capacity](slow-block-server.md#limits).
- The shared-file, alignment and monitor rows are from the case `variants`, which runs them in
  [random order](benchmark-method.md#order-of-the-variants). Aligned writes were the slowest in every round, but
  [as fast as the others](benchmark-method.md#suspected-regressions) on another machine.
- With the progress log and the monitor, CephFS writes 101 (93) MB/s and MooseFS 85 (70). In each such checkpoint,
  CephFS failed three verification checks, and MooseFS one.
- The first terrain pass finds the server caches of GyreFS cold.
- While a checkpoint saturates the disk, the monitor's `stat` has a p99 of 66 ms (72), and an append a p50 of 3.1 ms (3.4).

### The misses

| Miss | Cause |
|---|---|
| [Records](small-write-cost.md) | Each record needs 22 messages, whose system calls and wake-ups use the whole budget before any disk time. The device then writes each byte at least twice, with syncs. |
| [Terrain](terrain-reads.md) | Clients and servers share the CPUs, and each byte needs three copies and a checksum. |
| [One writer](single-writer.md) | The copy from the kernel, the shard writes and the log commit of one write are serial, and the first two alone take longer than the target allows. |
| [8 ranks on a mount](ranks-on-one-mount.md) | The kernel serializes the extending writes of one mount, so 4 nodes are 4 writers. An application avoids that by calling `ftruncate` with the final size first. |

## Small operations

Operations per second. The best correct result of each row is bold. CephFS exceeds the time limit with 16 nodes in one directory.

| Operation | GyreFS | CephFS | GlusterFS | MooseFS |
|---|---|---|---|---|
| Append to one log, 16 nodes | **9,468** (7,210) | 2,859 (2,783), loses records | 393 (351) | 1,655 (1,254) |
| Create, 1 node | 639 (447) | **1,211** (1,195) | 178 (164) | 792 (547) |
| `stat`, 1 node | 3,478 (3,216) | **4,324** (3,930) | 312 (290) | 2,239 (1,632) |
| Unlink, 1 node | 791 (643) | **1,157** (1,123) | 221 (206) | 1,001 (868) |
| Create, 16 nodes in one directory | **1,952** (1,731) | | 1,270 (1,224) | 1,576 (1,573) |
| `stat` of another node's files, 16 nodes | 5,580 (5,119) | | 2,189 (2,100) | **15,981** (15,559) |
| Unlink, 16 nodes in one directory | 1,921 (1,605) | | 1,472 (1,424) | **2,770** (2,437) |
| Files extracted by `tar` | 175 (141) | **395** (394) | 72 (69) | 125 (101) |
| 4 KiB sequential write | 1,324 (943) | **11,266** (11,177) | 431 (423) | 382 (311) |
| 4 KiB random write | 1,290 (1,010) | **5,422** (5,108) | 477 (446) | 356 (277) |
| 4 KiB sequential read | 13,499 (12,628) | 21,507 (16,940) | 3,811 (3,469) | **126,099** (119,539) |
| 4 KiB random read | **3,880** (2,461) | 2,380 (2,020) | 3,521 (3,453) | 2,594 (2,396) |
| Locked update, 1 node | 884 (414) | **1,087** (1,035) | 265 (249) | 226 (203) |
| Locked update, 16 nodes | **298** (156) | 260 (242) | 265 (262) | 188 (140) |

A sole CephFS writer buffers its writes until the final `fsync`, whereas each GyreFS write is durable when it returns.
MooseFS exceeds the FUSE roofline on sequential reads because the kernel's page cache serves them. It is not fully
coherent. GlusterFS and MooseFS read through the page cache of their servers.

![Medians and single runs of each system](earlier-measurements/results.png)

## Comparison with the baseline

The [baseline](baseline.md) is the tag `baseline`, run through the `binary` key of a plan.

| Measure | Baseline | Current | Ratio |
|---|---|---|---|
| Durable checkpoint, MB/s | 1,260 (1,029) | 1,266 (1,162) | 1.00 |
| First checkpoint, MB/s | 1,097 (819) | 1,011 (934) | 0.92 |
| 47,008-byte records, MB/s | 116 (92) | 122 (99) | 1.05 |
| Terrain, MB/s | 7,556 (6,900) | 8,052 (6,792) | 1.07 |
| One node writes, MB/s | 504 (474) | 397 (352) | 0.79 |
| One node reads, MB/s | 1,774 (1,769) | 1,600 (1,118) | 0.90 |
| Appends per second | 7,342 (6,738) | 9,468 (7,210) | 1.29 |
| 4 KiB sequential writes per second | 1,042 (1,036) | 1,324 (943) | 1.27 |
| 4 KiB sequential reads per second | 18,898 (17,210) | 13,499 (12,628) | 0.71 |
| 4 KiB random reads per second | 3,450 (3,438) | 3,880 (2,461) | 1.12 |
| Locked updates per second, 1 node | 792 (753) | 884 (414) | 1.12 |

The runs overlap in every row but those of one node's large writes and reads, and of sequential reads, where the
baseline is faster. The two versions ran five minutes apart. [Run back to back](benchmark-method.md#time-between-compared-runs),
the current version was not slower in those three, and wrote records 1.5 times as fast.

## Trade-offs

| Choice | Default | Journal |
|---|---|---|
| Token ranges | Exact while contended | [token-grant-policy.md](token-grant-policy.md) |
| Metanode updates | Logged batches | [metanode-updates.md](metanode-updates.md) |
| Acknowledgement | Durable | [write-acknowledgement.md](write-acknowledgement.md) |
| Redundancy by write size | In the log up to 16 KiB, erasure coded above | [write-size-thresholds.md](write-size-thresholds.md) |

## 700 nodes on one machine

A second virtual machine of the same type ran 700 FUSE mounts, 6 block servers and 3 managers with default
settings, three times. Every byte was verified.

```sh
sudo python3 bench/many_nodes.py checkpoint
sudo python3 bench/many_nodes.py idle append extend stat --directory /dev/shm --disk-size 2GiB
```

| Measure | Disks | Result | Target | Met |
|---|---|---|---|---|
| Start of 700 mounts | device | 1.3 s (1.5) | under 30 s | Yes |
| Expulsions | both | none | none | Yes |
| 6 GiB checkpoint from 700 mounts, first of the cluster | device | 1,301 MB/s (936) | 0.9 of the best node count | Yes |
| The same from 16 mounts | device | 1,018 MB/s (1,009) | | |
| The same from 64 mounts | device | 1,244 MB/s (1,081) | | |
| The same from 700 mounts again, last of the four | device | 906 MB/s (742), 0.73 of 64 mounts | 0.9 of the best node count | **No** |
| 64-byte appends to one log | memory | 74,700/s (72,200) | 100,000/s | **No** |
| Extending writes of 200 to 300 bytes | memory | 17,900/s (17,900) | 100,000/s | **No** |
| `stat` p99 while each mount extends the file once a second, CPUs 13% busy | memory | 6.2 ms (6.3) | under 20 ms | Yes |
| Largest idle node | memory | 15.4 MiB (15.5), 7 threads | 32 MiB, 12 threads | Yes |

The 700 mounts share 32 cores, which [limit both small rates](many-nodes.md): the mounts spend about 250 µs of
CPU time on an append, and 750 µs on an extending write, which is six requests. The slower last checkpoint
[did not recur](benchmark-method.md#suspected-regressions) on another machine, where it had 1.06 of the rate of 64 mounts.

### One metanode at protocol level

`metanode_benchmark`, a target of the test build, runs 700 cluster members that send interleaved 1 MB extents without
payloads to a real metanode, each in at most 10 batches of 200 per second. The disks are in memory.

```sh
sudo python3 bench/many_nodes.py metanode --nodes 3 --directory /dev/shm --block-servers 3 --disk-size 2GiB [--tokens]
sudo python3 bench/many_nodes.py metanode --nodes 3 --directory /dev/shm --block-servers 1 --disk-size 24GiB \
  --extents 30000000
```

| File | Updates/s | Metanode's peak memory | Handoff (`chmod`) | `stat` after `SIGKILL` of the metanode |
|---|---|---|---|---|
| 3 TB, 3 million extents, f = 1 | 643,000 (592,000) | 162 MiB (162) | 20 ms (55) | 10.8 s (10.8) |
| The same with a write token for each extent | 322,000 (320,000) | 128 MiB (129) | 5 ms (27) | 10.8 s (10.9) |
| 30 TB, 30 million extents, f = 0 | 452,000 (444,000) | 155 MiB (160) | 96 ms (107) | 10.8 s (10.9) |

The target of 1,000,000 updates per second is **missed**: one event loop applies all updates of an inode
([profiles](many-nodes.md#block-map-updates), [without batches](metanode-updates.md#700-writers)).
Memory stays flat as the file grows. The rate of the 30 TB file falls from 637,000 in its first tenth to 387,000 in
its last. Of the last column, 10 s are the dead node's lease.
