# Test of lapses, prefetches, quotas and shared mappings

Model-labelled. The tester wrote none of the code. It tested the changes from f65ffabd to ed74324c as they arrived, some of them in builds from before their commit.

## Method

Each run started real processes on one machine, at a load average of 60 to 180: 3 to 8 mounts, 6 block servers and 3 managers, each in its own network namespace, with disks in memory.
A *round* starts the workloads on every mount, injects one fault or a sequence, heals it, and verifies the files. Each run ends with `fsck`.
The workloads record each call in shared memory before its start and after its return, so a reader checks its result against what had returned before it began.
The driver was a temporary script, and is not kept.

| Workload | Checks |
|---|---|
| Ranks: 5 on each mount extend one file with 200 KB writes, overwrite their buffer at once, and sometimes share a range | P1 to P3, atomicity; `stat` and `lseek` lie between the returned and the started writes; the modification time changes and never decreases |
| Appends of 40 bytes to 40 KB, with a follower | Each record appears once, whole and in order. |
| `O_APPEND`, `RWF_APPEND`, `RWF_NOAPPEND` and `pwrite` near the end of one file | Each positional write is at its offset, and no append appears twice. |
| Counters under `fcntl` and `flock` locks, SQLite, an unlinked file, and directory changes that fail if they are repeated | No lost update, no lost or torn transaction, no repeated change |
| A project that all mounts fill | The limits hold, EDQUOT changes no size, and `gyrefs usage` equals the files. |
| Sequential reads and directory scans, while other nodes change what comes next | P2 |

## Results

161 rounds and 17 runs of `tests/audit/run_audit.py` (248 faults, 839,856 calls) gave the two wrong results of the next section, and no other.

| Mechanism | Scenarios | Result |
|---|---|---|
| Queued writes, size queries | Killed ranks, nodes and leaders; paused nodes and block servers; over 37,000 stored payloads. The forecast with recorded outcomes and a killed rank, node or block server. | Holds. |
| Lapses | 49 rounds: cuts and pauses of 4.3 to 27 s, one-way cuts, the loss of only the disks, the managers, the leader or the other nodes, two lapses in a row, a leader that fails meanwhile, and all nodes cut off for 45 s | No call fails unless its daemon is killed. The other nodes stall for 4 to 5 s after a cut or a pause, and longer only for locks. |
| | Cuts and pauses of 33 to 40 s | EIO on that node only. Its locks are free after 30 s. |
| | During a lapse: the holder of a lock is killed, closes or unlocks; its daemon is stopped, lost or expelled; a waiter is killed; five kinds of calls time out; other nodes remove, truncate, overwrite and rename what the node has open | Locks are free within 1 s of the return, no timed-out call takes effect, and the node sees every change. |
| | 89 fault and command tests with the default `expulsion_timeout`; 350 simulator seeds with `--lapses --quotas` and `--delays` or `--timeouts` | Pass. The tests ran on an early build of the lapses. |
| Appends, inspections | Killed, paused and isolated nodes with relays; writers that are stopped, killed, `SCHED_IDLE`, or run `execve` of a program on the mount | Holds. |
| Shards without a copy, sockets | Block servers killed, paused and cut off; two cores; socket buffers of 16 KiB; IPv6 | Holds. |
| Quotas | 23 rounds with killed and lapsed nodes, changes of the leader, a crash of all processes, and small disks; `project create` of 3,000 files under renames | No excess, and the usage is exact. The writers reached 98 to 100% of a limit of 40 MiB. |
| Swapped disks | The current disks return under running or paused nodes and 3 managers, at once or after 5 s, after another cluster's disks, and after a `disk remove` on the images | All files are intact in 6 of 6. With f65ffabd, 2 of 2 lose files. |
| Partitions of 8 nodes | 2, 3 or 4 nodes, one-way, two groups, and with a manager and a block server, for 5 to 40 s | The larger side gets no error. It stalls for 8.8 s at most, and for 14.8 s if two groups are cut off. A split into halves took as long as its 14 s. With lapses, 4 partitions of 6 nodes fail no call on either side. |
| Relayed notices | The audit's permission, rename and ETXTBSY workloads with groups of 2 and paused relays | Holds. |
| Read-ahead, token windows, scans | 27,615 prefetched entries, among others | No outdated result. |
| `O_TMPFILE`, `allow_read_only_mappings` | Killed, paused and isolated nodes | Holds. |

One audit with lapses, of the scenario `metadata-pages`, had 3 calls with EIO on nodes with a fault. That fits the documented conflict between an execution and a writer, but was not traced, and a repetition had none.
In one run, a paused block server ended with SIGHUP at the moment when the shell that had started the driver exited. That did not recur once the driver had its own session.

## Findings

Both are in b168b403. a0097c1e [withdraws](shared-mappings.md) the writable mappings, and turns the cached reads off by default.

**A `read` into a writable shared mapping lost data.** Four processes each read their own 4 MiB of a source file into a shared mapping of one output file, and then called `msync`. Every call succeeded.
In 39 of 40 rounds, 3 to 1,540 of the 4,096 pages were wrong afterwards, on four mounts and on one. The kernel does not lock the pages that a direct read fills, so an invalidation detaches them.
The design listed that as a limit during a revoke, but each `open` and `mmap` on the same mount also drops the pages.

Everything else about writable mappings held: 9,000 operations of fsx beside remote readers, 2,019 random calls through three mounts against a model, SQLite in WAL mode and counters in shared pages under faults,
a full file system, and stores without `msync` before an exit, an unmount or SIGTERM. So none of the usual tests finds this loss, and a later attempt needs this scenario first.

**Cached reads for read-only mappings broke programs that map nothing.** With the interfaces of Linux 4.18, a descriptor that was opened while its file had no writer kept reading through the page cache.

| Build | Torn reads of 1 MiB | Appends in 8 s beside followers, two runs |
|---|---|---|
| b8a510a8 | 0 of 3,136 | 1,225 and 961 |
| b168b403 | 469 of 2,306 | 38 and 21 |
| a0097c1e | 0 of 4,045 | 1,224 and 1,512 |

**A false finding.** `test_only_a_clean_stop_defers_the_rebuild` was reported as unstable. Its one failure came from a build that did not have that feature yet.

## Changed tests

| Test | Verdict |
|---|---|
| The return of the current disks; `test_failure_groups.py`; `disk replace` during a failover | As strict or stricter. Every refusal is still tested, outside a loopback cluster. |
| `Client::call` of the simulator | As strict. It skips only a call that never started, on a node without a session. |
| `InjectedBugTest.IsDetected`, `LastPreallocatedWriteWaitsForASlowWidening`, the queued write with a changed buffer | Stricter. The first now needs a directed fault, so it no longer shows that random faults find that bug. |
| `RecordRecoveryTest`, `RunsOneLargeTransferOfEachTurnItself` | As strict. Each only waits for its precondition. |
| `SaturatedDiskTest` | As strict: it must detect a smaller difference. The ratio of 2.5 is no longer tested. |
| `test_append_whose_inspection_is_denied_is_refused` | As strict. The inspection has a second source, which it now denies too. |
| `OverwritesUseTheCapacityOfAPartitionedBlockServer` | It still requires ENOSPC and intact contents. But its seed now exhausts the metadata, so it would not show a fix of the data sectors. |
| `ReadOfThePrecedingHoleGivesTheKernelTheWholeSize` | Same assertions. Without the added wait, the read ends at the old size, which P2 allows because the write has not returned. No test asserts that case. |
| `expulsion_timeout` of 0 in the harness and the simulator | Each test checks what it did before, but most no longer run the default configuration. The 89 tests above pass with it too. |
| A node that loses only its link to the leader | It now allows one lapse, but adds that no call fails. Two real runs had no error. |
| The leader beside a rebuilt disk | **Weaker.** The unit test sets the predicate for unused disks itself, so nothing tests the manager's. The removed system test passed once on f511158c. |

## Not tested

The loss of unsynced sectors, and with it the `RWF_DSYNC` shard writes; a watcher behind a slow link; more than 8 mounts; a real kernel before 7.3; sanitizers.
