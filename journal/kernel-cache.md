# Attributes and names in the kernel's cache

With timeouts of 0, a `stat` four components deep took 9 requests, and `find` 3.2 for each file. A prototype with timeouts reached 3.5 us, but returned removed names, and failed calls on existing files with ESTALE.
The design has to avoid both.

A reply gets an attribute timeout if the node has the same record cached under tokens, and an invalidation precedes each change. A name that is looked up often also gets an entry timeout of 30 ms.

## Options

None of the rejected options was built. They lost on the kernel's locking, or on arithmetic.

| Question | Option | Verdict |
|---|---|---|
| Ending an entry | `NOTIFY_INVAL_ENTRY` in the revoke | It needs the directory's inode lock, whose holder can wait for that revoke. |
| | `NOTIFY_INC_EPOCH` | It makes the kernel drop entries, which detaches mounts and breaks `getcwd`. |
| | The revoke waits for the timeout | Other nodes would wait for this node's cache, and a local `stat` and `unlink` for each other. |
| | The revoke invalidates the directory's attributes, and its next GETATTR waits | **Chosen.** The kernel checks the directory before each entry, so only local paths wait. |
| Which entries | All | `rm -r` would wait 50 ms in each directory. |
| | After 16 lookups, and none for 1 s after a wait | **Chosen.** `bench/daily_jobs.py` had 3 to 5 waits. |
| Which replies grant attributes | GETATTR only, whose inode the kernel is known to have | No gain: each LOOKUP reply with a timeout of 0 ends the grant. |
| | LOOKUP too, under a token pin until the kernel has the inode | **Chosen** |
| Finding every change | Calls at each revoke and local change | An append at the metanode changes the size without either. |
| | A handler in the cached record itself | **Chosen.** The kernel's copy cannot outlast the daemon's. |

The prototype's ESTALE probably came from `check_rename_target`: without the GETATTR between them, the lookups of two calls look like those of a rename.

## Results

The disks were in memory, and the load was 60 to 111 on 32 cores, so only the counts are exact. `bench/cached_metadata.py`, alternately, three times:

| | Off | On |
|---|---|---|
| Repeated `stat`, requests | 9 | 0.001 |
| Its time, us | 242; 225; 156 | 4.6; 4.7; 5.2 |
| `find` on another node, requests for each file | 3.16 | 1.1 |
| First scan, files/s | 2,130; 2,030; 2,720 | 3,340; 3,460; 2,620 |
| Second scan, files/s | 3,340; 8,420; 14,370 | 10,440; 14,340; 9,690 |

`bench/daily_jobs.py`, one run each, in seconds. The differences of the sums are within the noise, so **the targets of half the time are not shown**. Commits take most of it.

| Job | Default | With the cache | And buffered |
|---|---|---|---|
| `untar_tree` | 10.1 | 6.9 | 9.9 |
| `scan_tree` | 0.96 | 0.35 | 0.38 |
| `rsync_tree` | 12.8 | 10.7 | 12.4 |
| `remove_tree` | 2.0 | 1.6 | 2.3 |
| `import_numpy` | 2.2 | 2.2 | 2.0 |
| `postprocess_netcdf3` | 5.7 | 6.2 | 6.1 |
| `write_fortran_output` | 2.4 | 2.5 | 1.4 |
| `update_workflow_database` | 6.4 | 7.5 | 7.6 |
| `clone_and_build` | 5.6 | 4.5 | 5.6 |
| `write_parallel_hdf5` | 3.4 | 4.1 | 1.5 |
| `rotate_checkpoints` | 2.8 | 4.2 | 3.9 |
| Sum | 54.3 | 50.7 | 52.9 |
| Requests other than READ and WRITE, with set-up | 385,738 | 183,559 | 186,995 |

`bench/plans/daily.toml`, alternately, with the disks in memory and a load of 45 to 95. The sum of the jobs took 52.6 and 57.6 s without the cache, and 50.4 and 52.2 s with it.
A repeated `stat` took 181 to 191 us against 4.1 us. The scans gained nothing measurable: 2,230 to 2,340 against 2,640 files/s for the first, and 7,780 to 8,120 against 8,570 for the second (one run with the cache).
CephFS took 63.4 s for the jobs and ext4 7.2 s, in one run at a load of about 160.

## Checks

The thresholds keep most tests from using a grant. So one build granted every entry at its first lookup, and directly after a change. With it, 110 tests of the differential checker, the namespace, authorization,
coherence and directory moves passed before that run's time limit, and so did 32 of nested mounts, exchanges and delayed replies. Three processes polled four paths on two mounts during 249 writes, truncations, replacements and directory moves:
none of 203,530 results was outdated. `spec/kernel_cache.pml` models the ordering rules. No test forces the race of a rename with an outdated cached source.

`metadata_cache_test.cc` runs `MetadataCache` and `EntryTracker` on simulated nodes, under a model of the kernel's inodes and entries in which the test decides when a thread applies a reply.
Each of ten guards has a directed test. The random test (preempted readers, pauses of the daemon, six kinds of changes) detects only three of them, and found nothing in 6,000 changes.

With the setting, 297 system tests of the namespace, permissions, ACLs, sizes, nested mounts, snapshots and the supervisor passed. So did 6,000 operations of fsx without mappings, and 125 and 142 rounds of the differential test, in a default and a buffered directory.
fsx with mappings fails with ENODEV, because it maps a descriptor that is open for writing.

## Mistakes

- A file that another node had written was never cached, because its writer keeps the write token. Sixteen misses now take that token, under the scan's rule for small or idle files.
- The first model had no counterexample without the pin, because each of its calls made a lookup. A `stat` of a working directory makes none.
- The supervisor's invalidation seemed to cover a paused daemon. But a daemon that is paused between its lease check and the write of a LOOKUP reply creates the inode afterwards, with a timeout.
  An error from the supervisor would have failed a valid call, and a second reply would have needed its own ordering. The daemon now writes that reply from shared memory, where the supervisor clears its timeouts.
- A comparison with tmpfs gave a false EACCES for the first call on a new mount, in three of about ten runs. The kernel's root has mode 0 until it applies a GETATTR reply, and the revocation of the first grant made it drop that reply.
  The root now gets no grant before its first lookup. An ACL of the root had the same effect on every mount, without the cache.

## Not built

- **A default of on for physical machines.** It needs the caches to be dropped before a suspend, and a physical machine to test that.
- **Cached small reads.** They need a grant for an open file. `lseek(SEEK_END)` then sends no request, so the daemon cannot keep it apart from the supervisor's size marker.
- **READDIRPLUS.** It saves the last request of a scan only with entries for names that are used once, which is the rejected option above.
  The first scan would not gain from it: its time is in the three requests to metanodes and the revoke of each file, which the [prefetch](directory-scans.md) already overlaps.
- **Absent names.** With 30 ms, they would rarely be used twice.
