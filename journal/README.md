# Journal

Each entry has a problem, the options that were tried with their numbers, and the reason for the choice. An entry describes the code of its
time, and the [manual](../README.md#documentation) describes today's. The [bugs](bugs/README.md) have an index of their own.

## Design decisions, measurements and tests

- [Access times](access-times.md)
- [One rule for ambiguous io_uring writes](ambiguous-io-uring-writes.md)
- [The time for which an append holds the inode lock](append-lock-time.md)
- [The file position after an append](append-position.md)
- [The round trips of an append](append-round-trips.md)
- [The thread switches of a small call](append-thread-switches.md)
- [What real software found](application-compatibility.md)
- [Authentication](authentication.md)
- [Authorization at the metanode](authorization.md)
- [128 ranks with a barrier on separate machines](barrier-on-many-machines.md)
- [The baseline](baseline.md)
- [How the forecast benchmark measures](benchmark-method.md)
- [The metanode behind a broken or flapping link](broken-and-flapping-links.md)
- [Buffered files](buffered-files.md)
- [Inspecting callers without blocking the event loop](caller-inspection.md)
- [Errors and expulsion inside a node](cancellation-and-errors.md)
- [Petabytes, millions of files, and full disks](capacity-measurements.md)
- [Space for a catch-up](catch-up-space.md)
- [The checkpoint on 96 one-core machines](checkpoint-on-many-machines.md)
- [Reading a checkpoint back through a new metanode](checkpoint-read-back.md)
- [The choice of shards in a large cluster](choice-of-shards.md)
- [Settings that the cluster holds, and disk format 2](cluster-settings.md)
- [Starting hundreds of machines at once](cold-start.md)
- [The cold terrain read on 700 machines](cold-terrain-read.md)
- [Small writes in a congested metadata area](congested-reservations.md)
- [What the first fixes of 0.6.0 cost](cost-of-the-first-fixes.md)
- [The speed of the forecast cycle after the exactness changes](cycle-regression.md)
- [Damage beyond the fault tolerance, and its repair](damage-and-repair.md)
- [One data mover, executed by the block servers](data-mover.md)
- [CPU time and wake-ups of the data plane](data-plane-cpu.md)
- [The product's timeouts in the fault tests](default-timeouts-in-tests.md)
- [128 ranks on each of 253 machines](dense-nodes-on-256-machines.md)
- [The differential test](differential-test.md)
- [Cached directory entries after a remote rename](directory-entries.md)
- [Prefetching the attributes of a directory scan](directory-scans.md)
- [A blank disk counts as down](disk-admission.md)
- [Changing the disks of a running cluster](disk-changes.md)
- [Disk format 6](disk-format-6.md)
- [One state for each disk](disk-health.md)
- [Disk I/O without io_uring](disk-io.md)
- [Outdated and foreign disks are detected by stamps](disk-stamps.md)
- [Earlier measurements on separate machines](earlier-measurements-on-many-machines.md)
- [Measurements on one machine](earlier-measurements.md)
- [An unmounted daemon stops, and its mount point stays immutable](end-of-a-mount.md)
- [Exact sizes and modification times](exact-sizes.md)
- [Shorter stalls after the loss of a node](failover.md)
- [False expulsions, and a leader that no node hears](false-expulsions.md)
- [Faults at the peak of a checkpoint on 256 mounts](fault-targets.md)
- [Fault tests with real processes](fault-testing.md)
- [Deleting a large file](file-deletion.md)
- [File times after a wrong clock](file-times.md)
- [The first opens and the first connections of a job](first-opens-and-connections.md)
- [The first run on 700 machines](first-run-on-700-machines.md)
- [Races in the system tests](flaky-tests.md)
- [A node that keeps failing](flapping-nodes.md)
- [Checksums of RPC frames](frame-checksums.md)
- [The kernel's cached file size](fuse-cached-size.md)
- [flock and the asynchronous RELEASE](fuse-flock-release.md)
- [The layout of the FUSE adapter](fuse-layout.md)
- [Which thread talks to /dev/fuse](fuse-threads.md)
- [Fuzzing the decoders](fuzzing.md)
- [Detection of disabled guards](guard-detection.md)
- [The metanodes and relays of a large job](hot-metanodes.md)
- [The leader waits for the invalidation of a large page cache](invalidation-time.md)
- [What io_uring does to a direct I/O file](io-uring-requests.md)
- [Attributes and names in the kernel's cache](kernel-cache.md)
- [Wait cycles through kernel locks](kernel-wait-cycles.md)
- [Large io_uring writes that do not mix (rejected)](large-io-uring-writes.md)
- [The late collapse of a checkpoint on 700 machines](late-collapse.md)
- [A failed call has no later effect](late-effects.md)
- [The cluster manager's lease](leader-election.md)
- [The loss of the leader's machine](leader-failover-at-scale.md)
- [Load by user and job](load-by-job.md)
- [Starting and stopping a local cluster](local-cluster-launcher.md)
- [File leases and locks on directories](local-kernel-locks.md)
- [Lock calls after the loss of a node and a manager](lock-intents.md)
- [Long runs of the fault tests up to `d6fd493`](long-runs.md)
- [Reports of lost data and lost metadata](loss-reports.md)
- [A lost lock stops the mount, and uncontended locks are reclaimed](lost-locks-stop-the-mount.md)
- [Many nodes on one metanode](many-nodes.md)
- [The bytes of small writes and small files](metadata-encoding.md)
- [Metadata that grows into the data area](metadata-growth-design.md)
- [One rule for the growth of metadata](metadata-growth-rule.md)
- [Where B+tree pages and the allocation state live](metadata-in-versioned-blocks.md)
- [Full and lost metadata](metadata-limits.md)
- [Leak-free checkpoints without a reservation write](metadata-page-leaks.md)
- [Reserving metadata space](metadata-reservations.md)
- [The in-memory form of the metadata B+tree](metadata-tree.md)
- [What is sent to the metanode, and what moves the role](metanode-requests.md)
- [Where the metanode role goes](metanode-role.md)
- [One metanode update for each write, or logged batches](metanode-updates.md)
- [Mounting at boot](mount-at-boot.md)
- [Races on names](name-races.md)
- [Draining to a narrower stripe](narrowing-drain.md)
- [Node ids, and the agent that corrects the kernel](node-ids.md)
- [Spreading the pages of a large object](object-partitions.md)
- [Observability](observability.md)
- [Old kernels](old-kernels.md)
- [Four stalls that stay open](open-stall-rows.md)
- [The opens at the start of a job](open-storm.md)
- [The order of queued writes](order-of-queued-writes.md)
- [Messages ahead of shards](packet-classes.md)
- [Page reads that block a notification](page-reads.md)
- [A region table that no leader loads](paged-region-table.md)
- [Leases in a paused machine](paused-machines.md)
- [Placement by load](placement-by-load.md)
- [Moving metadata between disks](placement-groups.md)
- [A reboot starts no rebuild, and memory pressure does not evict the lease code](planned-reboots.md)
- [Platform assumptions](platform-assumptions.md)
- [Portable packages](portable-packages.md)
- [POSIX ACLs](posix-acls.md)
- [Reserving space for fallocate](preallocation.md)
- [Appends that wait for the kernel's inode lock](queued-appends.md)
- [Writes that wait for the kernel's inode lock](queued-writes.md)
- [Projects and quotas](quotas.md)
- [A partition between the nodes is resolved in one decision](rack-partitions.md)
- [Several ranks on one mount](ranks-on-one-mount.md)
- [The rebuild on separate machines](rebuild-on-many-machines.md)
- [Recovering a region whose record is lost](record-recovery.md)
- [The steps from a lost machine to the next call](recovery-steps.md)
- [The refresh of open inodes after a lapse](refresh-after-a-lapse.md)
- [One region table with live byte ranges](region-table.md)
- [Release audit](release-audit.md)
- [Checks of release 0.5.0](release-checks.md)
- [Readers that survive an expulsion](reopened-files.md)
- [Slow checkpoints after one stall of a block server](repeated-checkpoints.md)
- [Request leases again, and an unknown outcome for aborted calls](request-leases.md)
- [Restarts without verification](restart-verification.md)
- [Resumption after a lapse of the lease](resumption-after-a-lapse.md)
- [Retention of a new file until its open](retention-of-new-files.md)
- [Review of the tests that changed for 0.5.0](review-of-changed-tests.md)
- [Runtime and RPC](runtime.md)
- [From 8 to 703 machines](scale-out.md)
- [Self-verifying sectors and row-by-row coding](sector-format.md)
- [The forecast cycle on separate machines](separate-machines.md)
- [Block servers allocate their own disks](shard-table.md)
- [The mappings of a read-back](shared-mapping-fetches.md)
- [Shared mappings and O_TMPFILE](shared-mappings.md)
- [One mechanism for each job](shared-mechanisms.md)
- [Sizes that a call shows before a kernel has them](shown-sizes.md)
- [The whole-cluster simulation](simulation.md)
- [One node writing alone](single-writer.md)
- [Failure groups, host names and addresses of a real site](site-addresses.md)
- [Watchers that nobody waits for](size-marker.md)
- [Writing around a slow block server](slow-block-server.md)
- [The slowest machines of a job](slow-machines.md)
- [One flapping or slow link among the ranks](slow-watchers.md)
- [Small reads](small-reads.md)
- [Packing small runs](small-run-packing.md)
- [The cost of small durable writes](small-write-cost.md)
- [Snapshots](snapshots.md)
- [One ledger of space](space-ledger.md)
- [Calls that the kernel splits](split-calls.md)
- [A sequential reader beside random writers](starved-reader.md)
- [A `stat` beside hundreds of writers](stat-during-extension.md)
- [Large reads on many small machines](streaming-reads.md)
- [Writes that do not wait for the metanode](streaming-writers.md)
- [Stripe classes](stripe-classes.md)
- [The forecast cycle with wide stripes on many machines](stripes-on-many-machines.md)
- [Stripes on one machine](stripes-on-one-machine.md)
- [The supervisor process](supervisor.md)
- [One timeout for each system call](system-call-deadline.md)
- [All nodes read one file](terrain-reads.md)
- [Duration of the test command](test-duration.md)
- [Test of buffered files and snapshots](test-of-buffered-files-and-snapshots.md)
- [Test of lapses, prefetches, quotas and shared mappings](test-of-lapses-and-prefetches.md)
- [Independent test of lost locks, request leases and unmounts](test-of-lost-locks.md)
- [Test of disk admission and disk stamps](test-of-swapped-disks.md)
- [ETXTBSY across nodes](text-busy.md)
- [Extensions that time out](timed-out-extensions.md)
- [Which ranges to grant and to revoke](token-grant-policy.md)
- [The token protocol: streams, and a table that only releases can lower](token-protocol.md)
- [Purging tombstones by generations](tombstone-purge.md)
- [Rebuild and repair around unreadable rows](unreadable-rows.md)
- [Unreadable sectors and corrupt log batches](unreadable-sectors.md)
- [Leases on a clock that NTP does not slew](unslewed-clock.md)
- [Refusing daemons and callers that cannot be corrected](unsupported-callers.md)
- [Setting a time without a flush](utimes-without-flush.md)
- [Versioned blocks: a circular log on each block server](versioned-blocks.md)
- [Distributing views and renewing leases](view-distribution.md)
- [Waits for application threads have no timeout](waits-without-timeout.md)
- [Where the time goes on 700 machines](where-the-time-goes.md)
- [When a write returns](write-acknowledgement.md)
- [Log, copies or erasure coding, by write size](write-size-thresholds.md)
- [Placement and the leader's work for 700 writers](writers-on-700-machines.md)

## Experiments that were not merged

- [Additions to other entries](not-merged/additions-to-other-entries.md)
- [Call relays](not-merged/call-relays.md)
- [Commits in flight, and shared requests](not-merged/commits-in-flight.md)
- [A data plane on several cores](not-merged/data-plane.md)
- [Several commits in flight on a block server](not-merged/disk-log-commits.md)
- [Node speed: the totals](not-merged/node-speed.md)
- [One durable phase for a write](not-merged/one-durable-phase.md)
- [The preload library](not-merged/preload-library.md)

## Patches

Each is named in an entry, with its base commit.

- [append-passthrough-trial.patch](patches/append-passthrough-trial.patch)
- [append-stall-model.patch](patches/append-stall-model.patch)
- [assume-mount-after-incomplete-search.patch](patches/assume-mount-after-incomplete-search.patch)
- [batched-write-tokens.patch](patches/batched-write-tokens.patch)
- [bounded-replacements.patch](patches/bounded-replacements.patch)
- [buffered-overwrite-check.patch](patches/buffered-overwrite-check.patch)
- [busy-ranks-test.patch](patches/busy-ranks-test.patch)
- [data-plane-experiments.patch](patches/data-plane-experiments.patch)
- [disk-thread-experiments.patch](patches/disk-thread-experiments.patch)
- [early-requests.patch](patches/early-requests.patch)
- [failover-model.patch](patches/failover-model.patch)
- [io-uring-write-parts.patch](patches/io-uring-write-parts.patch)
- [leader-load-test.patch](patches/leader-load-test.patch)
- [marker-for-deferred-correction.patch](patches/marker-for-deferred-correction.patch)
- [nearby-placement-model.patch](patches/nearby-placement-model.patch)
- [nearby-placement.patch](patches/nearby-placement.patch)
- [omit-silent-added-voters.patch](patches/omit-silent-added-voters.patch)
- [placement-model.patch](patches/placement-model.patch)
- [prefetch-medium-writes.patch](patches/prefetch-medium-writes.patch)
- [refuse-split-appends.patch](patches/refuse-split-appends.patch)
- [rename-agent-thread.patch](patches/rename-agent-thread.patch)
- [role-avoids-token-server-of-written-file.patch](patches/role-avoids-token-server-of-written-file.patch)
- [sendfile-ends-at-a-snapshot.patch](patches/sendfile-ends-at-a-snapshot.patch)
- [shard-window.patch](patches/shard-window.patch)
- [shards-avoid-the-leader.patch](patches/shards-avoid-the-leader.patch)
- [shared-prefetch-inspections.patch](patches/shared-prefetch-inspections.patch)
- [splice-cut-at-cached-size.patch](patches/splice-cut-at-cached-size.patch)
- [stat-during-pending-write.patch](patches/stat-during-pending-write.patch)
- [time-slices.patch](patches/time-slices.patch)
- [unknown-term-is-diverged.patch](patches/unknown-term-is-diverged.patch)
- [weight-model.patch](patches/weight-model.patch)
- [writable-shared-mappings.patch](patches/writable-shared-mappings.patch)
- [write-path-experiments.patch](patches/write-path-experiments.patch)
