# Earlier measurements on separate machines

These tables were the manual's [scale](../docs/scale.md) page. Each figure is one run unless stated, with default settings and every byte verified from another machine.
The sections from [Throughput](#throughput) on are of `d6dd66b` or earlier, with 4 + 2 stripes and the checkpoint opened `O_WRONLY`.

## Machines

Virtual machines with one core and 4 GiB, each with a node, a rank and a block server (7.7 GiB). At the largest size,
three more had 8 cores, and ran the managers and the metanode too. The network is a user-space tunnel on the same core,
with a round trip of 2 ms. Processor speeds differ by up to a factor of 2.

| Roofline of a machine, all 700 at once | Mean | Slowest |
|---|---|---|
| Receiving while sending, with the core otherwise idle | 127 MB/s | 54 MB/s |
| Disk write; read (cached by the host) | 2,955; 3,586 MB/s | 1,097; 488 MB/s |

With 4 + 2 coding, the mean link allows 84 MB/s of checkpoint for each machine.

## The forecast cycle

`stripe_probe` moves the same bytes without a file system. It and each version ran in turn on the same machines, each cycle on a new cluster, with
`O_RDWR`, the log and the monitor. Rates are MB/s for each node until the slowest has finished: the median of three runs, and the range, unless stated. The
[journal](stripes-on-many-machines.md) has each run.

### 700 machines

Each machine has two cores, a node, a block server and four ranks. Three more have a manager and a [spare node](../docs/internals/metanode-role.md#spare-nodes) (`--separate-managers`). Processor speeds differ by up to
a factor of 2. This is one run of `6038575b` with a first version of the spare nodes. [Where the time goes](first-run-on-700-machines.md) has its waits, its tail and its faults.

| Measure | Duration | GB/s | Probe, GB/s | Of the probe | Target |
|---|---|---|---|---|---|
| Durable checkpoint of 3 TB | 121 s | 24.9 | 63.0 | 0.39 | 40 GB/s, **missed** |
| Cold terrain of 200 GB, each rank its share | 7.9 s | 25.5 | 61.2 | 0.42 | 40 GB/s, **missed** |
| Read-back of the checkpoint | 138 s | 21.9 | 61.2 | 0.36 | |

The machines mostly waited for the metanodes and the leader. The changes against those waits have run only on 64 machines.

### 64 machines

The same kind of machines, with 800 MiB of checkpoint and 273 MiB of terrain each.

| Measure | Probe, one run | `8ff06373` | `23d7628e` | Of the probe |
|---|---|---|---|---|
| Durable checkpoint | 129.7 | 69.8 (62.4 to 72.5) | 78.1 (70.8 to 78.8) | 0.60 |
| Cold terrain | 124.3 | 93.6 (84.2 to 96.2) | 92.0 (84.3 to 94.6) | 0.74 |
| Read-back | 124.3 | 121.0 (120.0 to 122.2) | 120.1 (105.8 to 125.8) | 0.97 |

### 253 machines

Each machine has two cores, a node and a block server, and three more have a manager (`--separate-managers`). It writes 1,000 MiB and reads 400 MiB of terrain. Each figure is one
run, with one rank on each mount, and then with four. About one machine in nine loses 30 to 65% of its CPU time to its hypervisor, and [sets these rates](slow-machines.md).

| Measure | Probe | `d6fd493` | `076a0bed` | Of the probe | Target |
|---|---|---|---|---|---|
| Durable checkpoint | At most 40.4; 72.4 | 16.1; 18.7 | 18.9; 30.8 | At least 0.47; 0.43 | 0.8, **missed** |
| Cold terrain, each rank its share | 47.7; 62.4 | 39.6; 37.0 | 32.5; 48.1 | 0.68; 0.77 | 0.9, **missed** |
| Read-back | 47.7; 62.4 | 27.8; 30.8 | 39.2; 46.9 | 0.82; 0.75 | 0.9, **missed** |

With four ranks, the slowest `open` took 17 s with `d6fd493`, and 0.8 s with `076a0bed`. When one machine was cut off and killed during that checkpoint, no call elsewhere
failed or took over 4.5 s, and every acknowledged byte was verified.

### 96 machines

Each machine has one core, a node, a rank and a block server, and three of them a manager too.

| Measure | Probe | `8f8e13f` | `0a8559c` | Of the probe | Target |
|---|---|---|---|---|---|
| Durable checkpoint | 49.7 (49.6 to 50.9) | 21.1 (18.9 to 21.3) | 28.2 (27.2 to 28.3) | 0.57 | 0.85, **missed** |
| The same with `use_size_marker` | | | 31.4 (29.5 to 32.0) | 0.63 | |
| Cold terrain, each rank its share | 53.9 (53.6 to 54.4) | 30.7 (30.3 to 32.2) | 48.0 (48.0 to 49.1) | 0.89 | 0.95, **missed** |
| Its 99th percentile of a read, ms | | 812 (774 to 845) | 270 (264 to 271) | | 200, **missed** |
| Every rank reads the same 2 GB | 53.9 | 44.8 (42.8 to 47.5) | 52.8 (52.5 to 54.5) | 0.98 | 0.95 |
| Read-back | 50.2 (48.8 to 52.0) | 40.2 (34.9 to 40.4) | 52.2 (51.8 to 53.0) | 1.04 | 1.0 |

### Separate block servers

80 nodes with one core and 200 MiB each, and 16 block servers with four cores in 10 failure groups (`--separate-server-count 16 --failure-group-count 10`).

| Measure | `8f8e13f` | `9356a8b` | Ratio | Target |
|---|---|---|---|---|
| Durable checkpoint | 22.6 (22.3 to 26.9) | 35.4 (34.0 to 35.9) | 1.57, and 1.26 in the worst pair | 1.5 |
| The same with `use_size_marker` | | 34.1 (31.6 to 34.4) | 1.51 | |
| Cold terrain | 30.8 (26.7 to 35.1) | 88.4 (88.2 to 90.4) | 2.87 | 1.3 |
| Read-back | 50.5 (49.8 to 55.0) | 86.3 (82.0 to 91.1) | 1.71 | |

### Simultaneous start

256 machines with one core start a block server and a node at the same moment, and three of them a manager too. The
[journal](cold-start.md) has further starts and their connection counts. In one run with a forecast cycle:

| Measure | Probe | `8f8e13f` | `9356a8b` | Of the probe |
|---|---|---|---|---|
| Time until all mounts work, s | | 14.3 | 7.7 | |
| Durable checkpoint | 41.7 | 8.1 | 12.0 | 0.29 |
| Cold terrain | 49.5 | 13.6 | 28.6 | 0.58 |
| Read-back | 44.0 | 20.1 | 27.9 | 0.63 |

The last 1% of that checkpoint took 9 of its 26 s.

## Rebuild

On 96 machines with one core, and 4 + 2 stripes:

```sh
bench/scale_out.py --prefix P --count 96 --index I --directory D --disk FILE --disk-size 12GiB --key-file KEY up
bench/rebuild.py --size 150GiB --checkpoint-size 90GiB --lead-seconds 22 machines --prefix P --count 96 --index I --directory D
```

A dead disk had 2.5 GB to rebuild, and 0.8 GB in the runs of `d6dd66b`. At 4 + 2, each rebuilt byte causes four bytes of traffic.

| Measure | `d6dd66b` | `5dd2b6a` | Target |
|---|---|---|---|
| Rebuild on an idle cluster | 15 (11 to 16) | 931 (781 to 1,089) | About 720 |
| Its traffic / the read rate of the stored file | 0.02 | 1.18 (0.89 to 1.22) | 0.5 |
| Its traffic / the links of all machines | 0.01 | 0.43 (0.37 to 0.51) | |
| Rebuild under a checkpoint | | 54 (53 to 68) | It continues |
| Its traffic / the links of all machines | | 0.025 (0.025 to 0.031) | |
| Loss of the checkpoint's rate meanwhile | | 7% (5 to 8%) | At most 20% |

The idle rebuild lasts only about 3 s, and is timed by polling `status`. Every byte was verified after both rebuilds.
The [journal](rebuild-on-many-machines.md) has each run.

## Throughput

| Machines | Checkpoint | Durable throughput | Per block server | Of roofline | Terrain | Terrain read | Of roofline |
|---|---|---|---|---|---|---|---|
| 8 | 4.3 GB | 0.23 GB/s | 29.2 MB/s | 36% | 1.1 GB | 0.26 GB/s | 26% |
| 32 | 17 GB | 0.89 GB/s | 27.8 MB/s | 34% | 4.3 GB | 1.0 GB/s | 25% |
| 128 | 69 GB | 2.68 GB/s | 20.9 MB/s | 25% | 17 GB | 1.9 GB/s | 12% |
| 703 | 1 TB | 10.5 GB/s | 14.9 MB/s | 18% | 200 GB | 9.3 GB/s | 10% |
| 703 | 3 TB, in 265 s | 11.3 GB/s | 16.1 MB/s | 19% | | | |

Each rank reads its own share of the terrain, with cold GyreFS caches. The checkpoints were read back at 20.9 GB/s (1 TB)
and 15.0 GB/s (3 TB). The row for 128 uses the roofline measured on 32 of its machines. The row for 8 was measured last, on other machines.
This table and the 3 TB run are from a version without [append relays](../docs/architecture.md#metanode). With them, 703 machines
sustained **16.0 GB/s** in the [run with faults](#faults-during-the-checkpoint): 23 MB/s for each block server, which is 78% of
the rate at 8 machines, and 33% of that run's roofline (links of 103 MB/s to 24 peers).

The table counts the time until the slowest rank has closed the file. At 128 machines, a 24 GB checkpoint ran at 3.7 GB/s while
all ranks wrote, and at 2.7 GB/s overall. The next table stops all ranks after 8 or 10 s, and has the median and the worst of three
runs. Its roofline sends to 24 peers in turn, as a writer does, and the managers' machines have at least two cores.

| Machines | Ranks on each | Link, MB/s | Checkpoint, GB/s | Per block server | Of roofline |
|---|---|---|---|---|---|
| 32 with one core | 1 | 114 | 1.03 (0.93) | 32 MB/s | 42% |
| 32 with one core | 3 | 114 | 1.14 (1.12) | 35 MB/s | 47% |
| 128 with one core | 1 | 86 | 3.58 (3.47) | 28 MB/s | 49% |
| 32 with four cores | 4 | 252 | 2.76 (2.74) | 86 MB/s | 51% |

**The targets are missed:** 80% of the roofline, 85% of the smallest cluster's throughput per block server, and 40 GB/s for
the terrain. These limited them:

- Each core also runs the tunnel, which used 1.5 times the CPU of GyreFS. The roofline probe had the core to itself.
- Each rank has one synchronous call in flight, and a write waits for the slowest of its block servers. All get about the same
  share of the data: the slowest of 32 machines was 2% idle while eleven others were 25 to 42% idle in a similar run.
- The links get slower as the cluster grows, and as each machine sends to more peers: at 128 machines, 83, 77 and 71 MB/s for
  6, 24 and 127 peers.
- At 703 machines, a rank spends a third of its time on its progress record: 63 ms, against 118 ms for its write.

## The 3 TB run

| Measure | Result |
|---|---|
| Wrong bytes, sizes that went backwards, errors, expulsions | 0 |
| Write latency: p50, p99, maximum | 87, 384, 1,559 ms |
| Append latency | 149, 282, 1,290 ms |
| `stat` of the growing file | 66, 1,008, 1,498 ms |
| Revokes, read-back included | 16,817, or 0.026 for each region |
| Write batches; all requests to the metanode | 602,135; 1.9 million |
| CPU of the metanode's node, during 465 s | 222 s |
| CPU of the leader, and of the other two managers | 125, 53 and 2 s |
| CPU of the other nodes and block servers, to write and read back 1 GB | 4.3 s and 5.0 s |

**Extrapolation:** at that cost, writing and reading back 40 GB/s would take about 170 cores on the nodes and 200 on the
block servers. The checkpoint also needs 60 GB/s of disk and network bandwidth: see [sizing](../docs/deployment.md). Give the
managers machines of their own: with the leader on a one-core data machine, the checkpoint ran at about 4 GB/s.

## Faults during the checkpoint

`bench/scale_out.py faults` runs the checkpoint at full rate, with its log and monitor. Beside it, each machine records small
appends, writes, reads and sizes of two other shared files. Each rank keeps its acknowledged calls in a local file, so those of a
failed rank are verified too. `bench/scale_check.py` checks the results.

| | 703 machines (`6f252e7`) | 128 machines (`1ff33fc`) |
|---|---|---|
| Checkpoint, stalls included | 1 TB in 92 s | 300 GB in 95 s |
| A writer's node is paused for 40 s: throughput; longest recorded call elsewhere | 15 to 17 GB/s; 1.6 s | 3.6 to 3.8 GB/s; 2.3 s |
| Meanwhile, a machine with a block server and a writer loses power for 7 to 11 s | 15 to 16 GB/s; 1.6 s | 3.7 GB/s; 10.8 s |
| The metanode of all four files is killed: longest append; longest recorded call | 12.0 s; 12.6 s | 9.6 s; 10.3 s |
| Throughput at the kill | Under 6 GB/s, near the end | 3.7 GB/s |
| Write latency: p50, p99, maximum | 118, 480, 1,682 ms | 125, 353, 1,565 ms |
| Append latency: p50, p99 | 63, 221 ms | 26, 146 ms |
| CPU of the metanode until the kill; of the busiest manager | 26 s; 20 s | 20 s; 18 s |
| Acknowledged bytes or progress records that were wrong or missing | 0 | 0 |
| Errors and expulsions on the other machines | 0 | 0 |
| Recorded appends; sizes; violations | 13,596; 6,810; 0 | 9,749; 4,886; 0 |
| Clock offsets; their largest uncertainty | -20 to 163 ms; 17 ms | -9 to 90 ms; 7 ms |
| Read-back, with a new metanode on one core | 4.9 GB/s | 4.8 GB/s |

Each clock offset is bounded by 30 round trips before the run and 30 after it. The check assumes only that it stays within the
union of those bounds in between.

At 703 machines the kill **missed the peak load**: the checkpoint was faster than planned, and 99% of it was written. The
recorders still ran everywhere. With 700 mounts on one machine, a kill at 22% of the checkpoint stalled it for 10 s, and every
acknowledged byte and record verified.

The read-back at 703 machines waited for the new metanode. `1ff33fc` [reads the block map ahead](checkpoint-read-back.md),
which has not been measured at that size.

## 0.5.0 against `d6fd493`

The machines and the method are those of [scale](../docs/scale.md).

| Measure | Probe | `d6fd493` | 0.5.0 | Target |
|---|---|---|---|---|
| **700 machines**, one run of `3a780cc8` | | | | |
| Durable checkpoint of 3 TB, GB/s | 63.0 | | 37.4 | 40, **missed** |
| Cold terrain of 200 GB, GB/s | 45.0 | | 32.6 | 0.8 of the probe, **missed** |
| Read-back of the checkpoint, GB/s | 45.0 | | 63.8 | |
| Longest call elsewhere while a writer is paused for 40 s, s | | | 4.7 | |
| The same after a storage machine loses power | | | 4.8 | 5 |
| The same after the machine of the metanode and of a manager does | | | 12.4 | 5, **missed** |
| Checkpoint during those three faults, GB/s | | | 9 to 14 | |
| **253 machines**, three alternating runs of `8b5287c0`: median (range) | | | | |
| Durable checkpoint of 265 GB, GB/s | 23.5 | 8.1 (5.3 to 8.1) | 14.0 (9.8 to 14.9) | 0.8 of the probe, **missed** |
| The same with one rank on each mount, one run without the read-back | 13.5 | | 6.4 | 0.8 of the probe, **missed** |
| Cold terrain of 72 GB, GB/s | 18.6 | 12.0 (11.8 to 15.6) | 18.4 (10.2 to 20.0) | 0.9 of the probe; missed in one run |
| Read-back, GB/s | 18.6 | 16.5 (12.9 to 20.0) | 22.5 (17.0 to 26.0) | 0.9 of the probe |
| Slowest `open` of the checkpoint, s | | 10.8 (7.3 to 16.6) | 0.77 (0.63 to 0.78) | 1 |
| Median `stat` of the monitor, ms | | 280 (243 to 424) | 97 (66 to 180) | 50, **missed** |
| Longest call elsewhere after the pause; the storage machine; the metanode (one run), s | | | 4.0; 4.5; 5.3 | 5, **missed** for the metanode |

No call failed on a machine without a fault, and every acknowledged byte was verified after the faults. The paused writer was expelled, and its calls failed.

- The slowest machine changes within a minute, so a read can exceed the probe, and ratios below about 1.3 prove little. Two earlier builds wrote the 3 TB at 24.9 and 24.1 GB/s on other machines.
- `8b5287c0` still had a [placement on nearby disks](cold-terrain-read.md#the-result-on-700-machines), which speeds up the terrain read. The release omits it, for its durability.
- From 8 to 56 s, the 3 TB checkpoint ran at 44 to 50 GB/s. [Where the time goes](where-the-time-goes.md) has its start, its tail and its waits.
