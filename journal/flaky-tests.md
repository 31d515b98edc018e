# Races in the system tests

## The problem

The test command runs about 680 system tests once, and nearly every run failed in a different test. Repeating a test on a loaded
machine rarely reproduced its failure: the windows are milliseconds wide, and load delays all processes together.

## Finding them

| Method | Result |
|---|---|
| Reading each test against the code that it exercises | Most of the kinds below, but not the product bug |
| 202 timing-sensitive tests, 4 at a time on 2 cores of a machine with a load of about 70 (after the first fixes) | No failure |
| The threaded unit tests, 35 to 40 times on 2 cores | No failure |
| An `LD_PRELOAD` library that stalls each daemon by itself, for up to 300 ms about once a second, after `epoll_wait` and before `fdatasync` | 10 of 248 tests failed in the first run, among them the one from the last CI run. Another 257 passed. |
| The same with stalls of up to 600 ms | 4 of 245 failed: one always, one by its duration, and two for [unknown reasons](#left). |

Stalling one process at a time changes the order of events, which load seldom does, and it costs no CPU time.

## Kinds of race

| Kind | Example | Remedy |
|---|---|---|
| The stripe width depends on latency | One shard write that is 100 ms late makes a node avoid that disk for 10 s. A test that corrupted a chosen disk missed its data, and `df` ratios fell by a quarter. | `write_full_stripes` checks the layout, and writes again from a restarted node. Ratios are taken after the widening, but only if a disk was avoided. |
| A search of the disk finds a freed copy | The cancelled piece stays on the other disks. A test made that copy unreadable, and waited for a repair. | Select sectors by the region id in their trailer, or omit samples with two copies. |
| A later write undoes or outdates the damage | The write-back of a logged sector. A checkpoint, half a lease period after a change. | `logged_shard_limit = 0`. Unmount every node that may be the metanode. |
| A replica lags | A write returns with a majority, and the test damages the third replica. | Restart that block server, and wait for its catch-up. |
| A log line of one ordering | "corrupt metadata record" or "rewriting the log" | Wait for the repaired bytes. |
| A state is read before it is reached | The loss in a replica set that the mount does not need. The thread count of an idle node. The use of an added disk after one write. | `wait_until` |
| A timeout decides between two outcomes | A writer had 0.5 s to obtain its lock, or the test waited for the reader behind it. | Wait for whichever of the two calls returns. |
| The injected fault grows under load | A latency counted in sleeps of 10 ms. At 1.5 s, a durable write took 3 s, so a disk that had once been hung never became slow again. | Read a clock, and inject 1.05 s. |
| A test runs until a resource is full, and the product grows | Creating empty files until ENOSPC went from about 1 minute to over 200 s, with smaller inodes and metadata in the data area. | Fill the data area first, and give some files large attributes: 17 s. |
| The product charged a stall of its own process to a time limit | See below. | Fixed in the product |

## The scrub test

It corrupted every copy of a directory entry on one disk, and waited for "corrupt metadata record". The first guess was that two checks
of the scrub had raced. But the warning about the batch came at most 17 ms after the scrub was due, and a corrupt live value takes 200 ms of
repeated reads and is logged by the log compactor too. So no live record was corrupt. The times fit this: the node that stayed mounted was the
metanode of the root, the entry was in its metadata log, and its checkpoint after 5 s replaced that record 0.6 s before the scrub. Rewriting
the log was all that remained to do. This is inferred from the log of the run; its disks were gone.

## SIGBUS after an expulsion

Under the stalls, 7 of 50 runs of the tests with mapped readers ended with SIGBUS or EIO. An invalidation omits the pages of waiting READs, and fails
them only after half of its margin, which is 150 ms with a lease of 3 s and 500 ms by default. A daemon that did not run for that time, just after it had
started the invalidation, failed them without having tried to omit them.

| Option | Verdict |
|---|---|
| Accept SIGBUS in the tests | The manual promises that these programs survive. |
| Count only the time in which the process ran | A stall would extend the invalidation by up to half the margin, and the expulsion does not wait. |
| 16 polls, 1 ms apart, whatever the time | Chosen. It adds about 16 ms, and only after a stall. 100 of 100 runs passed. |

## Daemons that did not exit after a lazy unmount

On an overloaded machine, three daemons had not exited 20 s after `umount -l`. A private mount namespace that any process creates meanwhile has a copy of the mount, which the unmount does not reach.
The kernel ends the FUSE connection only with the last copy. That is its ordinary behaviour, and tests that run in parallel create such namespaces.

| Two runs each | Exit of the daemon after `umount -l` |
|---|---|
| No other namespace | After 20 ms |
| `unshare --mount` before the unmount | None in 21 s, and then within 30 ms of the end of that namespace |

This reproduces the symptom. We have no record of the namespaces at the time of the observation, so it is the probable cause there.

## Tests whose premise the product has removed

One run of about 1,390 tests failed at `assert not all(grant.done() ...)`, directly after the kill of the leader. The leader no longer serves a token shard,
so its death delayed no lock call, and the test had passed only because its last thread had not yet run. A sleep of 0.2 s before the assertion made it fail.
We searched for more such tests. The machine had a load of 100 to 160 during most runs.

| Method | Tests | Failures |
|---|---|---|
| Reading the tests of faults and commands, and the unit tests with threads or real time | | No further race that a run confirmed |
| A trace function that sleeps for 50 to 300 ms before half of the lines of a test, at their first execution | 1,153 | `test_zombie` twice, and two [unexplained ones](#left) |
| The same delay at the start of each thread and each job of an executor | 914 | None |
| Stalls of each daemon, of up to 300 ms | 2,282 | One product bug, and one EIO while the machine was out of memory |
| Stalls and delays at lines together | The tests of commands and POSIX calls | The test of rebalancing |

| Test | Premise | What removed it | Remedy |
|---|---|---|---|
| Locks during a failover | The leader serves locks. | Token shards avoid the leader. | The surviving managers stay stopped until every call waits in the kernel. A handover first gives the new leader shards, and `inspect` verifies that. |
| `test_zombie` | A write sends its data at once. | After about 1 s without a write, the node first needs new metadata credit, and the partition blocked that request. | Drop only large packets. 28 of 28 runs passed with delays from 0 to 5 s. |
| An added disk receives old data | The rebalancer levels all disks to 5 points. | With seven disks it keeps the difference that the weights intend. One run ended at 5.5 points, beside a weight of 0.84. Widening had also filled the added disk without any rebalancing. | Six disks, on which weights have no effect, and no narrowed region at the addition. Under stalls, 2 of 19 runs missed the limit before, and 0 of 14 afterwards. |

The product bug: a resumed node can start the update of a directory for a queued notice before it learns of its expulsion. The expulsion failed that update, which counted as a failure of the agent
and was repeated only in the background. It is now repeated at once. Under stalls, 2 of 80 runs of the test failed before, and 0 of 200 afterwards.

Reading found none of the last three. One pass with stalls finds a race of that frequency only by luck, so others probably remain.

## Rejected

- A setting that disables the avoidance of slow disks. Only tests would use it.
- Waiting for the widening in every test of a ratio. The compaction that follows after 30 s would also repair rows that the packer had filled badly.

## Left

- With stalls of 600 ms and a lease of 3 s, the leader keeps losing its own lease of 1 s. `test_zombie` and `test_mapped_page_stays_if_both_processes_are_stopped`
  each failed once under those conditions, before the step that they test. The cause is not established, and each passed 5 further runs with stalls of 300 ms.
- A few tests still need the test process to run within 1 or 2 s: `test_stalled_call_does_not_queue_behind_a_later_stall` and `test_append_detects_a_damaged_record`.
  Those with an `operation_timeout` of 2 s need that of their setup.
- Two concurrent runs of `test_one_of_several_equal_renames_succeeds` got ENOMEM after about a minute, while the whole machine was several times slower than usual. A search of the mount tables that times out gives that error.
  The cause is not established: 56 further runs passed, with delays, with stalls on 2 cores, or beside the continuous creation of mount namespaces.
  The two failed 34 s apart, at least 55 s after their starts, and their mounts had taken up to 11 s. That fits the [known issue](../docs/known-issues.md) of a loop whose calls each stall for over 1 s, here in the search.

## A test that slows the searches of other tests

`test_holder_that_has_exited_during_a_restart_does_not_stop_the_mount` failed once in three full runs: the search for lock holders took over the 5 s for which a call waits. A new test of the size marker starts 128 busy processes with 2,800 descriptors each,
and the search reads all descriptors of the machine. Beside that test, the call took 2.9 to 4.7 s in four runs. The new test is removed again ([patch](patches/busy-ranks-test.patch), on `4d1a8a36`), and `test_splice_barrier_cost.py` covers its fix.
A real machine with that many descriptors gives the same EIO, which is a known issue now.

## A set-up that relied on a truncation to move the role

`test_replies_with_attributes_leave_no_stale_size` timed out once in its set-up, in `extend_until_unwatched`. `SharedFile` needs node-0 as the metanode, and took the role with a truncation of the empty file. Since `1b40098c`, that leaves the role
on the metanode of the directory, which is the watcher node-1 in about one run of nine. With the directory's role forced there, the test took 30 s instead of 7 s in three runs, but passed.
The set-up now takes the role with `fchmod`, and the forced runs take 7 s.

The timeout has since been reproduced. A metanode never finds its own link slow, so `renew_verdict` paused node-1 12 times instead of twice. Those pauses made node-1 count its own event loop as slow, which also sets the marker, but only for about a second.
With 1.5 s between the verdict and the next file, the old set-up times out, and the new one passes.

## A cached read after a restore

`test_read_only_descriptor_is_not_reopened_on_another_history` read "new" after the servers had restarted on the old images. The restart took 0.4 s, so the node's lease was valid, and the node answered from its cache, without a message.
It cannot know better, and the manual's restore stops all nodes first. Usually the read needed a block server, and so waited for the new leader. With a pause of 1.5 s and a read before the restore, both tests of the file failed in this way.

They now wait until the node has rejoined on the other history. They also wait, before the changes, until the node has a view of the term that the images lack, because no stamp would show the rollback otherwise. That second race was found by reading.

## A block server that exits before the power loss kills it

`test_returned_writes_survive_two_power_losses` makes all disks fail, and then kills the processes. A block server exits with 1 after a failed write, and the harness reports that as an unexpected exit. The test's writer threads can hold the interpreter lock
between the two steps. With 50 ms there, one of two runs failed. The test now accepts that exit code from a block server whose log ends with the I/O error. To kill first would let the pending syncs finish, and so tear fewer writes.

## The metanode of the root directory

The first node that looks at the root directory takes its role, and a new file inherits it. That is usually node-0, so a test can depend on it unnoticed. With the role forced onto node-1, `test_queued_write_uses_its_stored_payload_only_if_its_buffer_is_unchanged`
paused the metanode instead of a mere watcher, and took 36 s instead of 6 s in four of four runs. Its set-up now takes the role with `fchmod`.

## Expected failures that pass

A strict expected failure that passes fails the run. `test_mapping_shows_no_old_page_while_daemon_and_supervisor_are_stopped` passed if its reader got no processor for 1 s, so it now waits for 10 s. That was found by reading.
The other ones fail no run when they pass, but they then show nothing. We let three of them repeat their workload for up to 40 s:

| Test | Failures before | With the repetition |
|---|---|---|
| `test_mount_in_an_invisible_namespace_follows_a_rename_during_lookups` | 1 of 4 | 3 of 3, within 6 s. Kept. |
| `test_mapping_outlasts_truncation_and_growth` | 1 of 4 | 0 of 3. Not kept. |
| `test_mounts_follow_remote_exchanges_while_agents_are_killed` | 1 of 4 | 0 of 3. Not kept. |

## A slow lookup starts an inspection

Under stalls of the daemons, `test_execution_is_not_inspected` counted a failed inspection in 2 of 32 runs. A lookup that takes over 100 ms makes the daemon read the caller's path, also in `execve`. That is intended: it has a timeout of 1 s, and the reply does not wait for it.
The test concerns the inspections for which a request of `execve` would wait, and those would occur in every execution. So it now repeats its set-up until an execution has none. With the other node and the manager paused for 0.3 s during the first lookup,
the old test failed 5 of 5 runs, and the new one none.
An independent review, model-labelled, found that this would miss an intermittent inspection. So an inspection in an execution of under 100 ms now fails the test at once.

## The search before release 0.6.0

The machine had a load of 80 to 160 on 32 cores. Besides stalls after `epoll_wait`, each daemon started up to 400 ms late, which changes the winner of the first election, and a `chmod` moved the role of the root directory.

| Tests | Perturbation | Failures |
|---|---|---|
| The 523 in the files that have changed since 0.5.0 | None | None |
| The 214 new tests and expected failures | Stalls of up to 200 ms, delays at lines, and the role on node-1 | None |
| 1,404 other tests, with the default `expulsion_timeout` in `faults` | The same | None |
| 1,381 tests, with expulsions in `faults`, and without `posix` | Stalls of up to 150 ms, and the role on the last node | `test_execution_is_not_inspected` |
| The 37 that bound a counter, three times | Stalls of up to 250 ms, about three times a second | None |

The race of the power loss was found only by reading, and that of the restore only by full runs. So other rare ones probably remain. The failures under [Left](#left) did not recur, and their causes are still unknown.
