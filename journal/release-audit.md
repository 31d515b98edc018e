# Release audit

Model-labelled. The tester wrote none of the product. It tested 66134a06, then each later change of the product, and finally d0941380 and 82ae5230.
No run lost synced data, returned wrong bytes, repeated an append, or showed a size that had decreased. It found three false errors, and all three are fixed.

## Promises

| Source | Promise | Check |
|---|---|---|
| Brief, [guarantees](../docs/guarantees.md) | Data and size survive crashes. A read sees every write that has returned. No size decreases, and no file shows foreign bytes. An expelled node changes nothing. A call stalls for at most 60 s, or fails. | P1 to P5 of the [audit](../tests/audit/promises.md) |
| The same | Writes are atomic. Each append is stored once, whole and in order. A call that gives EIO has taken effect already, or never does. | A1, A2, P4 |
| [Operations](../docs/operations.md#lapses) | A node that returns within 30 s sees only a stall. A node without a fault sees no error. | F1, A6 |
| [Compatibility](../docs/compatibility.md) | Names, locks, times and permissions are those of a local disk. `sendfile`, `splice`, libaio, io_uring and mappings are current. | A3 to A5, B1 to B7, C1 |
| [Durability](../docs/durability.md) | Two failed, wiped, rolled-back or corrupt disks lose nothing, and are repaired. | C2 to C4, A7, A8. The probabilities come from a model, and were not checked. |
| [Buffered files](../docs/buffered-files.md) | Synced bytes survive. A lost range gives EIO, never older bytes, and an overwrite repairs it. | P1 to P5 while servers fail; a model of each file while nodes fail |
| [Snapshots](../docs/snapshots.md) | A snapshot is one instant, never changes, and returns its space. | F2; a model of each tree |
| [Quotas](../docs/quotas.md) | A hard limit holds through crashes. Only a call that would exceed it gets EDQUOT. The usage is exact. | F3 to F5; a count of the files |
| [ACLs](../docs/acls.md), [the kernel's cache](../docs/internals/kernel-cache.md) | A change applies on every node once it has returned. | B6; a comparison with tmpfs |

## Method

`tests/audit/run_audit.py` records each call of each client, before it starts and after it returns, and checks the history afterwards. This audit added the scenarios `ranks`, `snapshots`, `quotas`,
`shared-mappings`, `polled-paths` and `acls`, the mixes `lapses`, `expulsions`, `servers` and `slow-disks`, and the checks F1 to F5. Each run ends with a kill of all processes, which counts as one fault,
a read of all files on each node, and fsck. One machine ran everything, with Linux 7.3, disks in memory, and a load average mostly of 50 to 200.

| Binary | Runs | Faults | Calls | Bytes verified | Violations |
|---|---|---|---|---|---|
| 66134a06 | 15 | 185 | 431,502 | 20 GB | 0 |
| Builds between them | 35 | 410 | 786,090 | 32 GB | 0 |
| d0941380 | 16 | 188 | 363,423 | 15 GB | 0 |
| 82ae5230 | 18 | 191 | 447,166 | 15 GB | 0, after a [correction of the checker](#failed-runs) |
| 5d9c67f5, the same product code | 14 | 153 | 529,565 | 21 GB | 0 |

The row of d0941380 has these pairs of scenario and mix, each for 60 s with `--time-scale 0.5`, and two runs of `timeouts` for 150 s, with `stalls` and `network`:

| Scenario | Mixes |
|---|---|
| `lapses` | `all`; `expulsions`; `servers` with `--buffered`; `slow-disks` with 12 block servers |
| `lapses-kernel-data`, `quotas`, `shared-mappings`, `acls` | `nodes` |
| `polled-paths`; `lapses-kernel-names` | `nodes`; `lapses`. Both have `--enable use_kernel_cache`. |
| `ranks` | `lapses` |
| `streams`, `snapshots` | `all` |
| `timeouts` | `stalls` |

The counters of the 14 short runs show 22 lapses, 21 resumptions, 14 expulsions, 29 snapshots, 1,053 refusals of quota credit, 6,300 entries in the kernel's cache, and 78 avoidances of a slow disk.
The three runs of `timeouts` had 458 calls with EIO beside `stat` calls, which is the subject of b07fa174 and 0d71251f. No counter shows whether they reached those two races.
The row of 82ae5230 repeats the short runs with other seeds. It adds two runs of `ranks`, and two of `metadata-full` with hung disks for 0a29ac74, the only change of the product between them.
The last row repeats the short runs once more. The further programs below then passed too, with 48 faults.

Further programs, which are not in the repository, compared the file system with a model. They found no violation with 59 faults on 82ae5230, or with 50 on d0941380, whose sizes were:

| Test | Size |
|---|---|
| Buffered files whose writers are killed, paused and cut off | 13,327 writes to 46 files, of which 4 had a loss; 11,166 writes to a shared file, of which 19 were unsynced and gave EIO |
| Snapshots of trees that six processes change | 23 snapshots |
| Two users and a project at their limits of bytes and inodes, in buffered files | 3,587 calls |
| ACL, mode, owner and name changes by four users, against tmpfs, also in a snapshot and after a crash | 8,797 calls |
| 24 ranks on 8 mounts, while links of the metanode flap or break | 9,586 writes and appends; no error |
| `stat` and reads directly after several writers have closed a file | 2,124 checks |
| Strided, random and sequential readers beside overwrites and truncations | 65,738 reads |
| The forecast's checkpoint on six mounts | 2 checkpoints |

pjdfstest passed all 8,798 tests, before the ACLs and again at c3629fb1 with `use_kernel_cache`. fsx, IOR and mdtest passed on 66134a06. [The release checks](release-checks.md) repeat them.

### Planted violations

An unrecorded process changed the file system during six runs. The checker reported each change.

| Change | Reported as |
|---|---|
| It restores the contents that a file had 3 s earlier, or an earlier size. | P1/P2 |
| It appends a copy of a record. | A2, P3, B2, B7 |
| It raises the hard limit; it lowers it. | F3; F4 |
| It replaces a snapshot by a later one. | F2 |

The first attempt at the last row reported nothing. That attempt did not wait for a snapshot to exist; the repetition did.

## Finds

| | Find | Frequency | After the fix |
|---|---|---|---|
| 1 | ENOSPC for the first write of a preallocated range. The file system was full, and a block server had restarted during earlier writes of that range. Repetitions failed for at least 100 s. d6fd493 has it too. | 16 of 21 runs | 0 of 9 |
| 2 | EPERM for the new owner's first `chmod`, `utimes` or `setfacl` of a directory, after another node had changed its owner and its ACL. The invalidation of the ACLs made the kernel drop the attributes of the LOOKUP reply. | Always | Never, and no difference from tmpfs in 48,000 calls |
| 3 | EACCES for a user's first call on a new mount, with `use_kernel_cache`. The kernel's root has no permissions until it applies a GETATTR reply, which a revocation made it drop. The author of the fix found the same with default settings and an ACL on the root. | 23 of 180 calls | 0 of 576 |

The recorded histories missed all three. An old reproducer showed find 1. The comparison with tmpfs showed finds 2 and 3, but only 5 times in 80,000 calls, and
its first 13,000 calls had passed the ACLs. It probes one random node after each change, while find 2 needs two changes without a call of that node between them.
We first blamed the kernel's cache for find 2, because only runs with it had shown it. A directed test failed equally without it.

Finds 2 and 3 have one cause: an invalidation makes the kernel drop the attributes of each reply in flight. We looked for an access that is wrongly granted in that way, with 66,000 probes
after remote changes of mode and owner, and found none.

## Earlier reproducers

87 reproducers of earlier bugs ran on 5ac9046f, and 67 passed unchanged.

| Count | Result |
|---|---|
| 3 | Pass on d0941380: find 1, `mv` of a file with an ACL, and the starved reader, whose time was still 9 times that of the reference |
| 4 | Pass after an update of the reproducer: the current weather example (two), a removal of the immutable mount point, and SIGKILL in place of SIGTERM, which now delays a rebuild |
| 12 | Show a limit that the [known issues](../docs/known-issues.md) or [compatibility](../docs/compatibility.md) list |
| 1 | No result: its set-up expects an empty disk to become `up` without a manager. Its bug is [the move of an empty shard](bugs/move-marks-empty-shard-verified.md). |

## Changed tests

| Test | Verdict |
|---|---|
| `test_locks_and_lock_calls_outlast_a_manager_failover` | Stricter. It also passes with a delay of 7 s while the managers are stopped. |
| `test_zombie` | As strict. It still proves that the write arrives after the fence. |
| `test_added_disk_receives_old_data` | The same limits, with one disk fewer. Only the simulator now tests the rebalancer's result with seven or more disks. |
| The others since 66134a06 | They add assertions, or move code. Two tests were removed together with their feature. |

## Failed runs

- One run reported a block server that had died of SIGTERM directly after its start, before it had a handler. The fault injector now waits for the handler.
- One run of `ranks` had six violations of B7: positions near 2^63 after unlocked appends during a lapse, which is a [known limit](../docs/known-issues.md#kernel-limits). The records were intact.
  The checker accepted only the size marker plus the append's own length. Each of the six was exactly the position of another append of that node plus that length, because each append raises the kernel's cached size.
  The checker now accepts that too, and the same history passes. Two other model-labelled reviews read that change, and found that it accepts only those exact sums.
- One checkpoint did not start, because the first fault killed its node before its `mkdir`.
- 26 clusters at once, beside other tests, exhausted the machine's memory. Of those runs, 25 timed out without a verdict. They were repeated on the same binary with five at a time, and are not counted above.

## Not covered

- Power losses, separate machines, other kernels, clock skew, and paused virtual machines. A kill drops no unsynced sector.
- More than 8 mounts, 24 ranks on a mount, or 70 disks. So the rules for over 200 members, for stolen time and for spare nodes did not run.
- Stall times below the limit of 60 s, and all rates.
- Soft limits and grace periods, a `project create` under load, and the cgroups of `gyrefs top`.
- Damage beyond the fault tolerance, including the repetition of `fsck --repair`, except in the earlier reproducers.
- The reproducers that need another kernel, a changed clock, name servers, systemd or hundreds of mounts.
