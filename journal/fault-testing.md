# Fault tests with real processes

## Checking a history of real size

The simulator's checker searches for a linearization, which is exponential in the number of concurrent calls. A real run
has 10^4 to 10^6 calls, and writes of megabytes.

| Option | Result |
|---|---|
| Reuse the search | Not tried. Calls in doubt stay concurrent for tens of seconds. |
| One writer for each range | Rejected: it never revokes a write token from another writer. |
| Unique values, and one register for each 11-byte cell | Chosen. One sweep over an interval map finds stale reads: 21,000 calls in 0.26 s. |

The price is that the order of two concurrent writes is not compared between cells; `test_coherence.py` covers atomicity.
Keeping only the latest witness of a cell would let a read that is concurrent with a write mask that write, so a second
witness is kept. The first trial, on a local ext4 directory, reported 29 violations. The ones that were inspected are
real: ext4 shows a partial append to `stat` and `read`.

A history does not show when a node was expelled, so it checks P4 only by its effect: a failed write must not take
effect after a later call. The zombie test checks the disks themselves. It holds the write in the node's TCP send queue
with a one-way partition until the fence is in place.

## Stalls

`bench/fault_stalls.py --repeats 3 --disk-size 384MiB --jobs 2`: default settings, 4 nodes, disks in tmpfs, on a 32-core
machine with a load average near 80. The values are the longest call on any surviving node in seconds, as
min / median / max. A private file is used by one node only. Each history passed the check, and each fsck was clean.

| Lost | By | Shared files, s (min / median / max) | Private files, s | Errors | MB/s written |
|---|---|---|---|---|---|
| metanode | kill | 10.2 / 10.2 / 10.6 | 0.0 / 0.1 / 0.1 | 0 | 606 |
| metanode | pause | 10.3 / 10.4 / 10.4 | 0.0 / 0.0 / 0.0 | 0 | 567 |
| writer | kill | 10.0 / 10.5 / 10.5 | 0.0 / 0.0 / 0.0 | 0 | 595 |
| writer | pause | 10.2 / 10.4 / 10.5 | 0.0 / 0.1 / 0.1 | 0 | 558 |
| leader | kill | 3.7 / 3.8 / 3.8 | 3.6 / 3.6 / 3.7 | 0 | 521 |
| leader | pause | 3.5 / 3.8 / 3.8 | 3.3 / 3.6 / 3.6 | 0 | 522 |
| other-manager | kill | 0.1 / 0.1 / 9.4 | 0.1 / 0.1 / 0.1 | 0 | 678 |
| other-manager | pause | 9.5 / 9.5 / 9.8 | 0.1 / 0.1 / 0.1 | 0 | 723 |
| block-server | kill | 0.1 / 0.1 / 0.1 | 0.1 / 0.1 / 0.1 | 0 | 672 |
| block-server | pause | 4.4 / 4.5 / 4.6 | 4.4 / 4.5 / 4.6 | 0 | 522 |
| leader+metanode | kill | 14.2 / 14.3 / 14.3 | 14.0 / 14.2 / 14.2 | 0 | 352 |
| leader+metanode | pause | 14.2 / 14.3 / 14.4 | 13.8 / 14.1 / 14.1 | 0 | 370 |

The lease is nearly all of the stall. The loss of another manager stalls only the files in its token shards. When the
leader and a node die together, private files stall too, although their writers need nothing from the node. The likely
cause is that a rebuilt token shard grants nothing before the replay (I13).

## Bugs

The random schedules with real processes found none. Directed simulator tests found four:

| Symptom | Cause | Fix |
|---|---|---|
| 4,096 concurrent small writes blocked every node for good. | All passed the check for log space before any used it, and the logs filled the metadata area to its hard limit. | Check again with the token pinned. A byte semaphore was rejected: writes that wait for a dead node's token would hold it. |
| ENOSPC for small writes while their metanode was dead, on 64 MiB disks | The untrimmed log made the metadata area nearly full. | Wait three lease periods before ENOSPC. |
| ENOSPC for a node that overwrote one 8 MiB range | The metanode had finished its reclamation before the writer's flush gave it extents to free. | A second round. |
| Block servers counted refused requests of incarnation 0. | A manager polled a nearly full server with a key that it may not read. | Poll the cluster record's key space. |

## One unexplained failure

In one run of `test_history_keeps_the_promises`, a block server stopped answering and logging around a pause. The history
was right, but the final fsck could not read that disk. The kernel log had no segmentation fault and no out-of-memory kill,
and other clusters were being started and stopped on the machine. Six reruns, and 500 pauses of six loaded block servers,
did not reproduce it. The teardown now prints the exit code of any daemon that has ended.

## The audit after widening, append relays and logged shards

An auditor who wrote none of the product read the changes since `7d461c1`, and extended [the audit](../tests/audit/promises.md).
With 4 nodes and short-lived data, its default workloads never reach a relay, and rarely read a widened region. So each new
mechanism got a scenario, and the daemons' counters show that it ran.

The earlier audit had three gaps:

| Gap | Change |
|---|---|
| Errors are allowed for 30 s after a node's restart, and the final pass counted as done after an error. Lost data that gave EIO only there would have passed. | The final pass fails at any error. |
| fsck ran only after all files were removed, so it verified no parity. | It also runs before. |
| The same two disks were damaged for a whole run, so incomplete repair could not show. | The mix `rotation` draws two again whenever `gyrefs status` reports no problem. |

Two deliberately broken builds failed their first runs, of 60 and 90 s. One without the duplicate check of appends gave 11
repeated records. One whose widening wrote no parity gave 159 reads with EIO.

### Results

All runs used commit `6f252e7` and 420 s of load, with up to 8 clusters on 14 cores. About half had their disks on tmpfs.

| Scenario | Mix, seed and time scale |
|---|---|
| `default` | `all` 201, `disks` 202, `nodes` 203, `processes` 211 (0.6), `network` 212, `rotation` 216 (0.3), `all` 219 |
| `long-lived` | `outages` 204 (0.5), `rotation` 205 (0.4), `disks` 217 (0.4) |
| `full` | `rotation` 206 (0.3), `processes` 213 (0.4), `all` 215 (0.6), `nodes` 218 (0.6) |
| `relays` | `nodes` 207 (0.3), `all` 214 (0.4) |
| `hot-reads` | `nodes` 208 (0.3) |

The 17 runs had 926 faults and 3,170,247 calls, and compared 408 GB of reads. They found no violation.

| Mechanism | Evidence |
|---|---|
| Widening | 6,159 regions widened, 2,335 attempts given up, 2,380 stalled shard writes cancelled |
| Relays | 122,636 relayed appends, 179 failed relay calls, 154 duplicates recognized |
| Logged shards | 13.2 GB logged, 1,344 records replayed, 40 direct writes that waited for a write-back |
| Deletion from the block map | 184,405 mappings freed |
| Zero-copy sends | No counter exists. `strace` showed 89 `splice` calls of one block server in 10 s. |
| `ENOSPC` under load | In the three runs that recorded it, `df` showed at most 7.1 MB directly afterwards, and a median of at most 20 kB. |

The first runs of the seeds 213 and 215 failed because of two errors in the audit. They are not counted above; both seeds were
repeated after these corrections, with the same limits:

- The final pass incremented the lock counter, which is a write, and got `ENOSPC` on the full file system. It now reads the counter.
- One record covered all 13 system calls that write an archive, and took 81.7 s. It spanned two outages, in which single calls
  of other clients took 53.9 s and 27.0 s. Each system call now has its own record.

### Directed checks

These were one-off scripts on the same commit.

| Check | Result |
|---|---|
| Small files fill the metadata areas of 64 MiB disks, and holes are punched until `ENOSPC`. Then all processes are killed. | All 2,684 files were right. Truncation and removal worked, and fsck was clean. |
| Two, and later three, of six disks are wiped. | Two: `healthy`, and 200 of 200 files right. Three: `critical`, with lost metadata and data, also after a restart; 185 files gave EIO, 15 were right, and none was wrong. |
| Write while disks are down, restart them, and fill 446 MiB of capacity while the leader is killed. | 442 MiB fit after 180 MiB with one disk down, and after 120 MiB with two. Only 398 MiB fit after 300 MiB with one down, and 341 MiB in a rehearsal. |

The last result is the documented limit of widening: new writes can take the space that the copies need. `df` showed 0 at each
`ENOSPC`. The compatibility page had said that the capacity returns with the disk, and now names the condition.

`SIGKILL` loses no completed disk write, so these runs test the replay of logged shards, but not their order against a power loss.
A separate run did: six machines with buffered disks and writes of up to 200 KiB all lost power three times, and `1ff33fc` gave no
violation in 24,038 calls. The clock tolerance was 25 ms, for measured offsets within 21 ms.

## The audit after the strided-read changes

Three later commits changed how strided readers fetch mappings, and how scans read leaves ahead. Another model that wrote none
of the product repeated the audit on `1ff33fc`, with 420 s of load and the disks on tmpfs, at a load average of up to 70.

| Scenario | Mix and seed | Faults | Calls | Result |
|---|---|---|---|---|
| `default` | `all` 301 | 44 | 343,445 | Passed |
| `default` | `disks` 302 | 36 | 390,090 | Passed |
| `default` | `nodes` 303 | 33 | 214,483 | **Failed**: two calls gave ESTALE, where the audit expects EIO |
| `long-lived` | `rotation` 304, time scale 0.4 | 27 | 147,357 | Passed |

The runs compared 104 GB of reads, and found no wrong or lost data.

### ESTALE after an expulsion

In both calls, a node was paused and expelled while it had a removed directory open. The expulsion released its open token, so
the inode was deleted. `fstat` sends no handle, so the new incarnation could not refuse the old descriptor with EIO, and reported
the deleted inode. The same happens to a regular file, and a directed test reproduces both at once. The three commits are not
involved: the call needs a pause to begin within the second for which the directory is open.

The adapter now answers EIO in place of ESTALE if the kernel has the inode open. With that, seed 303 passed, with 35 faults and
366,128 calls, and `test_fstat_of_a_removed_inode_fails_with_eio_after_an_expulsion` covers both cases.
Three more runs of that version passed too: `all` 401, `nodes` 402 and `disks` 403.

### Strided reads

The audit has no strided reader, so a one-off script checked those. A file had 30,000 mappings of 4 KiB, with a hole after
each. Three nodes read it at strides of 300 to 750 mappings, while two overwrote, punched and truncated it, and another was
made its metanode and killed. Each read had to equal the file's state at one moment during the call.

| Changes | Runs | Reads | Of them during a change | Writes, holes, truncations | Killed metanodes | Wrong reads |
|---|---|---|---|---|---|---|
| Continuous | 2 | 50,445 | 49,893 | 21,329; 1,302; 141 | 4 | 0 |
| In bursts, over 5 s apart | 2 | 605,369 | 15,513 | 4,398; 279; 49 | 12 | 0 |

Continuous changes keep the read tokens exact, so only the bursts test the new choice between a wide and a narrow fetch. In a
further run with bursts, a temporary counter showed 52,106 narrow fetches on two of the readers, among 100,147 reads of all
three. A build whose narrow fetch cached a hole beyond its range failed in its first round. fsck was clean after each run.

### The repair test

`test_corrupt_sectors_are_not_returned_and_are_repaired` read the file once, and failed under load when a hedged read finished
without the corrupt shard. Its replacement in `37bd847` read until all sectors were repaired, which was less strict. The present
test reads each sector until its first detection, and requires the repair without another read. It then corrupts the sectors
again, and reads the whole file.

| Build | One pass | `37bd847` | Present |
|---|---|---|---|
| Ignores sector checksums | Fails | Fails | Fails |
| Ignores all corruption reports | Fails | Fails | Fails |
| Ignores the first corruption report | Fails | **Passes** | Fails |
| Unchanged | Passes | Passes | Passes 10 of 10 runs |

## The audit of the calls that the kernel decides

A model that wrote none of the product added the promises B1 to B10 to [the audit](../tests/audit/promises.md), with faults of
supervisors, corrupted TCP segments and misconfigured restarts. A reader that calls `stat` or `close` hides a stale cache: the
first refreshes it, and the second blocks on a paused daemon. So some readers make neither call for 25 s.

### The checker on `d6dd66b`

| Run | Violations |
|---|---|
| `kernel-data`, 45 s | 1,149 stale reads (B1), 3 sizes that never existed (B2), 12 wrong times (B3), 395 wrong positions (B7), and 932 of P2, P3 and A6 |
| `kernel-names`, 40 s | 148 tasks with several winners (B4), 4,339 old paths (B5), 11 outdated permissions (B6) |
| Mix `messages` | A manager ran without one block server (B9). B8 showed at most as one EIO on a healthy node. |
| `--lose-data` | 16 MiB of reported loss became 0 under the next leader (B10). |

### Findings

| Commit | Finding | Outcome |
|---|---|---|
| `c1f3db1` | `getcwd` on a healthy node gave an old path 641 times, during or directly after a directory rename of that node, and for over 7 s when that rename stalled. | Fixed in `dceac46`. The seed passes. |
| `c1f3db1` | `getcwd` gave an old path on a killed, paused or isolated node. It sends no request. | A documented limit, which the checker allows for that node and time only |
| `e9dd2b5` | `sendfile` showed an append that had not returned, and io_uring on another node gave the old end 2 ms later. | A documented limit; likewise |
| `e9dd2b5` | SIGTERM made a stalled `copy_file_range` fail with EBADF. | Fixed in `e0092e2`. It occurred once, so later runs are weak evidence. |
| `e9dd2b5` | SIGTERM between two requests of a split call gave a short count. | Documented. The audit treats it as a failed call, which must be atomic. |

The audit itself was wrong in these cases:

- It required one order of `getcwd` results on all nodes during a rename. The renaming kernel moves its entry last.
- It rejected SIGBUS beyond the old size during a local extension. A local disk can give that too.
- It restarted the corrupted block servers before the check of B10, and `d6dd66b` then passed. They now keep running.
- Seed 509 failed twice with a record of 74.3 s, in an outage of 74 s. Each record covered several system calls, up to a `close`,
  and other clients showed a timeout of 55 s and a `close` of 19 s. Those calls now have their own records. With the same seed
  and limits, the longest call other than a lock wait took 55.0 s. The two failed runs are not counted below.

### Final runs

The disks were on tmpfs. `babc3d2` differs from `d8db914` in the product only by the update of moved directories.

| Commit | Scenario | Mix, seed and time scale | Load, s | Faults | Calls |
|---|---|---|---|---|---|
| `d8db914` | `kernel-data` | `supervisors` 501 (0.7) | 180 | 20 | 201,271 |
| `d8db914` | `default` | `all` 502 (0.6) | 180 | 28 | 225,501 |
| `d8db914` | `huge-calls` | `processes` 503 (0.6) | 150 | 15 | 3,234 |
| `d8db914` | `kernel-data` | `all` 504 (0.6) | 180 | 31 | 229,886 |
| `d8db914` | `kernel-names` | `nodes` 506 (0.6) | 180 | 26 | 85,917 |
| `d8db914` | `relays` | `nodes` 507 (0.4) | 150 | 27 | 42,342 |
| `d8db914` | `kernel-names` | `all` 508 (0.6) | 180 | 28 | 134,526 |
| `d8db914` | `split-calls` | `nodes` 511 (0.5) | 180 | 24 | 65,495 |
| `d8db914` | `timeouts` | `processes` 512 (0.7) | 180 | 28 | 170,172 |
| `d8db914` | `default` | `messages` 513 (0.4) | 150 | 31 | 118,120 |
| `d8db914` | `long-lived` | `rotation` 514 (0.4) | 150 | 14 | 71,591 |
| `babc3d2` | `full` | `rotation` 505 (0.3) | 120 | 15 | 63,334 |
| `babc3d2` | `default` | `stalls` 509 (3) | 180 | 7 | 66,509 |
| `babc3d2` | `default` | `disks` 510 (0.5) | 120 | 26 | 127,526 |
| `babc3d2` | `kernel-names` | `all` 516 (0.5) | 150 | 23 | 93,093 |
| `babc3d2` | `kernel-names` | `supervisors` 517 (0.5) | 150 | 22 | 76,684 |

The 16 runs had 365 faults and 1,775,201 recorded calls, and compared 130 GB of reads. They found no violation, no crash of
a daemon, and no unclean fsck. Seed 503 checked B10. In seed 513 the daemons counted 134 corrupt frames, and 11 misconfigured
processes exited.

`8dff602` then changed two kinds of lookup. `kernel-names`, `kernel-data` and `default` ran again on it with the mix `all` (seeds 601 to 603,
time scale 0.6, 150 s each): 65 faults, 549,714 calls, and no violation.

## The audit of disk faults, disk changes and full metadata areas

A model that wrote none of the product added the promises C1 to C7 to [the audit](../tests/audit/promises.md). With six disks and 4 + 2
stripes no shard can move, so the mix `disk-changes` varies the count between six and eight. The existing mixes keep their faults, so
their seeds keep their meaning.

Three allowances of the checker were wider than the documents:

| Allowed before | Allowed now |
|---|---|
| A write with a short count, after any fault of its node, might never appear. | Only after a kill, and it must have taken effect. |
| `sendfile` and `splice` might give EIO during any truncation. | Only if a write overlaps the call too |
| `fchmod` might be refused at any time after a fault of its node. | For 30 s |

These runs used `6525c03`, 150 s of load, the time scale 0.6, and disks on tmpfs, at a load average of 40 to 120.

| Scenario | Mix and seed | Faults | Calls | Result |
|---|---|---|---|---|
| `default` | `devices` 701 | 30 | 101,326 | The history was right. The audit then failed to map a faulty disk, which hid the results of fsck. |
| `long-lived` | `disk-changes` 702 | 32 | 45,788 | Passed: 3 disks added and 3 removed, 392 shards and 51 replicas moved |
| `metadata-full` | `all` 703 | 25 | 54,355 | Passed, with 1,749 calls that got `ENOSPC` |
| `read-only` | `nodes` 704 | 21 | 117,383 | Passed |
| `default` | `all` 705 | 26 | 146,444 | Passed, with B10 and C7 |
| `full` | `all` 706 | 26 | 42,835 | Passed |
| `kernel-data` | `all` 707 | 22 | 178,842 | **Failed** A7: fsck found 45 invalid ranges. |
| `kernel-names` | `all` 708 | 25 | 119,752 | Passed |
| `split-calls` | `all` 709 | 21 | 83,506 | **Failed** A7: fsck found 48 invalid ranges. |
| `timeouts` | `all` 710 | 24 | 155,289 | Passed |

In both failures, every range had one or two rows, on a disk that the fault `corrupt` had hit. The check had relied on the final restart to
repair them, but a restart now verifies only recent data. A scrub before every fsck would also hide an undetected rollback. So fsck still
runs first, and may find only ranges of up to 4 rows on such disks; after a scrub it must be clean.

These runs used that check, and passed. Seeds 701 and 709 were not repeated.

| Commit | Scenario | Mix and seed | Faults | Calls |
|---|---|---|---|---|
| `456f2b6` | `no-io-uring` | `disks` 715 | 21 | 228,129 |
| `58d857e` | `huge-calls` | `all` 711 | 22 | 7,111 |
| `58d857e` | `relays` | `devices` 712, with B10 and C7 | 24 | 79,493 |
| `58d857e` | `hot-reads` | `disk-changes` 713 | 32 | 65,443 |
| `58d857e` | `kernel-data` | `all` 707, whose scrub repaired the damaged sectors | 22 | 211,573 |

## The audit after the removal of the harmful corrections

A model that wrote none of the product compared [the promises](../tests/audit/promises.md) with the documents. Two new ones had no workload:

| Promise | Scenario |
|---|---|
| Each request of an io_uring write is atomic. | `ring-writes`. The kernel splits a page-aligned buffer at multiples of the request size, so the client gives each request its own write id, and the checker needs no allowance. A client that claimed atomicity for two requests got 86 violations in 25 s. |
| The position after an append under a lock is exact. | `locked-appends` |

Seeds up to 8120 ran on `e9996ed` with 120 s of load (7203: 150 s). The others ran on a development build of `7d838f4`, which has wide stripes, with 90 s
(8124: 60 s). The time scale was 0.6 and the disks were on tmpfs. The load average was 105 to 170 on 32 cores, so the runs made far fewer calls than earlier ones.

| Scenario | Mix and seed | Block servers | Faults | Calls |
|---|---|---|---|---|
| `kernel-names` | `supervisors` 7203 | 6 | 22 | 53,953 |
| `default` | `all` 8101 | 6 | 26 | 26,456 |
| `long-lived` | `disk-changes` 8102 | 6 | 26 | 18,325 |
| `timeouts` | `processes` 8103 | 6 | 14 | 23,649 |
| `read-only` | `nodes` 8104 | 6 | 19 | 48,704 |
| `full` | `rotation` 8105 | 6 | 8 | 20,490 |
| `metadata-pages` | `disks` 8106 | 6 | 18 | 32,456 |
| `default` | `devices` 8107 | 6 | 25 | 26,231 |
| `relays` | `network` 8108 | 6 | 21 | 18,081 |
| `metadata-full` | `all` 8109 | 6 | 18 | 34,530 |
| `huge-calls` | `stalls` 8110 | 6 | 14 | 1,853 |
| `hot-reads` | `messages` 8111 | 6 | 25 | 16,821 |
| `no-io-uring` | `outages` 8112 | 6 | 13 | 15,824 |
| `kernel-names` | `all` 8113 | 6 | 16 | 68,072 |
| `ring-writes` | `nodes` 8114 | 6 | 15 | 6,851 |
| `kernel-data` | `supervisors` 8115 | 6 | 22 | 61,441 |
| `split-calls` | `all` 8116 | 6 | 18 | 27,501 |
| `locked-appends` | `all` 8117 | 6 | 17 | 30,132 |
| `long-lived` | `disk-changes` 8118 | 24 | 24 | 19,957 |
| `kernel-data` | `all` 8119 | 6 | 10 | 77,811 |
| `default` | `rotation` 8120 | 24 | 12 | 34,782 |
| `huge-calls` | `disks` 8121 | 24 | 14 | 2,911 |
| `long-lived` | `disk-changes` 8122 | 24 | 31 | 21,121 |
| `default` | `rotation` 8123 | 24 | 12 | 53,174 |
| `metadata-full` | `nodes` 8124 | 6 | 10 | 34,416 |

These 25 runs had 450 faults and 775,542 calls, and found no violation. Seed 8101 checked B10 and C7.

Four of the seeds had failed first, because of two errors in the audit:

- Seed 8112 had a record of 63.6 s. It covered all calls from `open` to `close` on a removed directory, across five outages. The other records
  of that node ended between the outages, and the longest took 34.3 s. Each of those calls now has its own record.
- Seeds 8121 to 8123 got `ENOSPC` at 94.5% of the free space in `df`, where 97% was required. A write of 1 MiB is 16.06 rows of 16 data shards and
  takes 17, which explains the whole difference. The check looks for pinned space, so it now writes whole rows, and requires 98.2%: the old limit
  without the old padding.

### Findings outside the random runs

| Finding on `e9996ed` | Evidence |
|---|---|
| An append under `flock` on an `O_RDWR` descriptor, which starts during a late lease renewal, leaves the size marker plus its length as the position. | A directed test got 9222246136947945530, and 2 on `8f8e13f`. `test_size_is_exact_after_a_late_renewal` had been changed from `SEEK_CUR` to `SEEK_END`, which led to it. |
| Readers in `SCHED_IDLE` that poll with `splice` beside busy loops delay the appends of other nodes. | In an emulated Linux 6.12 with `preempt=full`, on the loaded host, one append failed with EIO. Ten appends of a second test took 0.5 to 25.2 s, and no reader of that test got zeros. The wait and its timeout are a documented limit. |

A model-labelled review of the changed tests restored three assertions that the documents still imply: a short io_uring read is torn only between
its two requests; a lone appender's position is exact with `RWF_APPEND` and under congestion; and `pwrite` does not move that position.

## The audit with wide stripes and a lease of 4 s

Another model that wrote none of the product repeated the audit, with these changes:

- B7 accepts the size marker only for appends without a lock. In seed 8224 on `e0abaa1`, four locked appends got EINTR, and each record appeared once.
- `marker-default` and `marker-kernel-data` set `use_size_marker`.
- `streams` has few nodes that query, and small relay groups. No other scenario made a write wait for the confirmation of an announcement.

The runs had 120 s of load (8217 to 8220 and 8224: 60 s), with disks on tmpfs, at load averages of about 40 to 100 on 32 cores. The time scale was 0.6.
Seeds 8223 and 8224 used 0.9, which gives faults of 3.6 s, just below the lease. Seed 8206 checked B10 and C7. Each cell has the faults, the calls and any violated promise.

| Scenario | Mix and seed | Block servers | `e0abaa1` | `9356a8b` |
|---|---|---|---|---|
| `kernel-names` | `supervisors` 7203 | 6 | 19; 67,801 | |
| `long-lived` | `disk-changes` 8201 | 24 | 22; 39,303 | |
| `default` | `rotation` 8202 | 24 | 12; 98,221 | |
| `huge-calls` | `all` 8203 | 24 | 15; 3,063 | |
| `metadata-pages` | `disks` 8204 | 6 | 23; 77,100 | |
| `full` | `rotation` 8205 | 6 | 9; 42,814 | |
| `default` | `all` 8206 | 6 | 18; 131,695 | 18; 186,509 |
| `huge-calls` | `disks` 8207 | 24 | 19; 4,253 | |
| `long-lived` | `devices` 8208 | 24 | 19; 55,328 | |
| `kernel-data` | `supervisors` 8209 | 6 | 22; 76,069 | 22; 132,380 |
| `kernel-data` | `all` 8210 | 24 | 20; 137,426; **A6** | 22; 192,748 |
| `kernel-names` | `supervisors` 8211 | 6 | 20; 61,499 | |
| `timeouts` | `processes` 8212 | 6 | 15; 70,188 | 15; 96,131 |
| `hot-reads` | `messages` 8213 | 24 | 16; 35,071 | |
| `split-calls` | `stalls` 8214 | 6 | 15; 7,798; **P5** | 15; 13,483 |
| `read-only` | `nodes` 8215 | 6 | 20; 75,080 | 20; 128,689; **A8** |
| `relays` | `network` 8216 | 6 | 16; 54,023 | |
| `ring-writes` | `nodes` 8217 | 6 | 8; 8,155 | 8; 18,698 |
| `locked-appends` | `all` 8218 | 6 | 10; 35,353 | |
| `no-io-uring` | `outages` 8219 | 6 | 8; 9,051 | |
| `metadata-full` | `all` 8220 | 6 | 8; 60,362 | |
| `marker-default` | `all` 8221 | 6 | 20; 64,609 | 21; 171,460 |
| `marker-kernel-data` | `all` 8222 | 6 | 23; 109,156 | 26; 191,588; **A6, A8** |
| `streams` | `all` 8223 | 6 | 11; 34,383 | 11; 83,023 |
| `locked-appends` | `stalls` 8224 | 6 | 7; 12,649 | 7; 20,111 |

On `e0abaa1`, 25 runs had 395 faults and 1,370,450 calls. On `9356a8b`, 11 runs had 185 faults and 1,234,820 calls. None showed wrong or lost data.
The first series counted 141 lease releases, 133 moves of a metanode, 1,748 retained delegations, 662 overlapping announcements, 2,072 read-aheads
without a token and 611 voluntary markers. No node set a marker because it was slow, so the audit does not cover that.

| Failure | Diagnosis |
|---|---|
| 8210: `sendfile` on a node without a fault got EIO after 1.1 s of a leader's failover. | Since `2fce5f2`, a write that took over 1 s left a timer, which failed the file's stalled page READs at the write's timeout, although the write had returned. A directed test, now `test_stalled_page_read.py`, got the same error, and passed on `8f8e13f`. Fixed in `44086ae`. |
| 8214: a record of 76.8 s | It covered a loop of `copy_file_range` and a `pread`, across seven outages, and had no error. The node's other calls returned three times meanwhile, and the longest took 44.1 s. So this is very probably an error of the audit, although the history cannot prove it. Each of those calls now has its own record. With that change the seed passed on `e0abaa1`, with a longest call of 32.9 s. |
| 8215 and 8222: a mount daemon died of SIGSEGV after SIGTERM. | Both faults are at one instruction, in `has_pending_reads` below `KernelCache::stat_through_agent`. `Mount::unmount` destroys the session without waiting for the node's coroutines that are inside its `KernelCache`. `8f8e13f` has the same order of steps. |
| 8222: `splice` on a node without a fault got EIO within 1.3 ms. | The cause is not established. No change overlapped the call, and the last truncation was 0.44 s earlier. The counters exclude a blocking READ and a failed correction, which suggests `is_zeroed_by_truncation` during the removal of the marker. It occurred only with `use_size_marker`. |

### Review of the changed tests and protocols

This review of `e9996ed` to `e0abaa1` is model-labelled.

| Change | Verdict |
|---|---|
| The audit in `b29c27b` | B7 is stricter, and the separate records of a removed directory match P5. A10 is as strict for pinned space, but no longer covers the padding of 1 MiB writes, which the README states. |
| `ManyNodesJoinInFewCommitsAndIdleCheaply` | Looser in time: 30 events for each node and second, in place of 20. For each lease period it is stricter: 120 in place of 200. |
| `SizeChecker` | Slightly looser. It must skip a watcher with the marker, but also skips one that a stalled change has suspended, and checks nothing at the moment of resumption. |
| `AdmissionTest`, `FenceWaitsForTheLeaseOfAnUnreachableBlockServer`, `test_timeouts.py` | The assertions and the lease of 10 s are unchanged, so these no longer cover the default lease. |
| `LeaseChangeTest`, `ShortPausesExpelNobody` | Unchanged at 10 s, and new tests cover the default. |
| `ListenerHasTheMarginBeforeTheExpulsion` | It requires 18% of the lease in place of 15%, which is 720 ms in place of 1,500 ms. |
| `StatWaitsForAWriteThatHasStalledInTheLog` | As strict: it still waits for half of the recall interval. |
| `FrequentStatsAskNoWriter`, `test_unmounting_the_metanode_causes_no_error` | As strict. The added `open` keeps the role on the node under test. |

A reading of retained delegations and overlapping announcements (`03cbbbd`, `35cd522`), of the mapping and cache logic of read-ahead (`9be5b67`), and of the lease release
(`a3c53b7`, `bf2c9ef`) found no path to a wrong result.
