# Bugs

One entry for each bug, with its cause and the fixes that were tried. An entry's open cases are those of its time; see the current [known issues](../../docs/known-issues.md).

- [The update of a moved directory gave up silently](abandoned-directory-update.md)
- [The agent cannot enter the bind mount of a file](agent-cannot-enter-file-volume.md)
- [The agent cannot reach a mount that has left the daemon's namespace](agent-cannot-reach-detached-mount.md)
- [The agent makes the unmount of a container's mount fail with EBUSY](agent-keeps-container-mount-busy.md)
- [The agent repeats a failed search of all processes for each command](agent-repeats-failed-search.md)
- [An ambiguous io_uring append was stored in a hole](ambiguous-append-stored-in-hole.md)
- [An append was cut after another node had truncated the file](append-cut-after-remote-truncation.md)
- [The background raise of the cached size blocks disjoint writes](background-raise-blocks-disjoint-writes.md)
- [The backup replaced the copies of lost files with empty ones](backup-empties-lost-files.md)
- [`rm` under a snapshot stopped a full cluster](block-map-versions-fill-metadata.md)
- [Many blocked inode locks delay the truncation of an idle file](blocked-lock-agents-delay-idle-file.md)
- [An attribute change deadlocked with a page fault and a remote append](blocked-raise-undone.md)
- [A blocking lock call that begins during a lapse fails with EIO after 55 s](blocking-lock-times-out-in-lapse.md)
- [One end of a broken link keeps lapsing (open)](broken-link-causes-repeated-lapses.md)
- [The main job failed with 128 ranks on each node](burst-moves-the-role.md)
- [Busy ranks with many descriptors delayed the size marker beyond the lease](busy-ranks-delay-the-size-marker.md)
- [A cached read lets a hole punch zero a later remote write](cached-read-ends-page-zeroing.md)
- [Each removal stalls for 100 ms after the departure of its metanode](call-to-departed-metanode.md)
- [Cancelled commands ended an agent](cancelled-commands-end-agent.md)
- [Two catch-ups that made no progress](catch-up-without-progress.md)
- [A plain write of a changing buffer failed in a process with an io_uring queue](changing-buffer-taken-for-ring-entry.md)
- [A deferred change took one checkpoint step for each operation](checkpoint-step-for-each-operation.md)
- [Closing `O_TMPFILE` files under a snapshot deadlocks a full cluster](closing-unnamed-files-fills-disk-logs.md)
- [`gyrefs cluster up` succeeded without a mount](cluster-up-without-mount.md)
- [One `chown`, `truncate` or exclusive `open` took effect twice](committed-change-repeated.md)
- [A compaction of the fork records let orphans write under a lost lock](compaction-loses-orphan.md)
- [A compaction stored versions of headers without a reservation](compaction-stores-unreserved-versions.md)
- [Concurrent exchanges detach a nested mount](concurrent-exchanges-detach-mount.md)
- [`disk confirm` counted an added disk that had never started](confirm-counts-unstarted-disks.md)
- [`copy_file_range` within a file copied bytes from beyond its old end](copy-reads-its-own-extension.md)
- [A corrupt last batch was taken for a torn write](corrupt-last-batch.md)
- [One damaged sector took a disk out of service](corrupt-superblock.md)
- [cpio restored one file's contents under the names of another](cpio-merges-files.md)
- [A created directory got a private id after a remote rename](created-directory-gets-private-id.md)
- [The pause of a daemon did not count toward the timeout](daemon-pause-extends-timeout.md)
- [A damaged log is reported after a clean repair and a crash](damaged-log-report-after-repair.md)
- [A switch to `data_only` defeated the check of `disk remove`](data-only-switch.md)
- [A cluster with full disk logs could not start](deadlocked-cluster-cannot-start.md)
- [A descriptor of a directory kept an old default ACL after a lapse](default-acl-after-a-lapse.md)
- [The documented replacement on a new host was refused](default-failure-group-of-a-new-host.md)
- [A deferred flush also deferred the retirement of an intent](deferred-flush-deferred-intent-retirement.md)
- [A delayed rename from outside the PID namespace detached a mount (partly open)](delayed-rename-detaches-mount.md)
- [A read-only descriptor was reopened on disks of another history](descriptor-reopened-on-old-images.md)
- [Mounts on entries of GyreFS were detached](detached-mounts.md)
- [The close of an io_uring direct descriptor did not make buffered writes durable](direct-descriptor-close-loses-writes.md)
- [A write to a slow disk waits for a minute for write-backs](direct-write-waits-for-slow-write-backs.md)
- [A retried directory change failed after the directory's deletion](directory-result-lost.md)
- [A metadata disk from an earlier cluster of the same name loses closed files](disk-of-earlier-cluster-loses-files.md)
- [Each write to a full file system waits 32 s for a disk that stays unreachable](each-write-waits-for-unreachable-disk.md)
- [A listing that recreated its entries never ended](endless-listing.md)
- [The old name of a renamed directory gives ENOMEM after the rename has returned](enomem-after-a-returned-rename.md)
- [A `chroot` in another file system caused ENOMEM](enomem-beside-chroot.md)
- [Open: a stalled lookup gives ENOMEM after SIGTERM](enomem-during-shutdown.md)
- [ENOSPC if the leader dies while a replacement catches up](enospc-while-replacement-awaits-quota.md)
- [An entry that is added during a creation hides the snapshot](entry-hides-new-snapshot.md)
- [Two equal renames succeeded](equal-foreign-renames.md)
- [The automatic rebuild dropped the only current replica](evacuation-drops-intact-replica.md)
- [An exchanged mount point shows a temporary name](exchanged-mount-point-temporary-name.md)
- [The daemon searches all descriptors twice for each adopted flock lock](exited-holder-search-per-lock.md)
- [A healthy node was expelled for its link to a dead one](expulsion-beside-dead-peer.md)
- [A test counted expulsions before the node had logged its own](expulsion-counted-too-early.md)
- [Idle nodes were expelled during the start of 700 mounts (open)](expulsions-during-large-start.md)
- [Wrong limits and flags of extended attributes](extended-attribute-limits.md)
- [A snapshot or quota command took effect after its failure](failed-command-takes-effect-later.md)
- [fchmod worked through a descriptor that an expulsion had failed](failed-descriptor-attributes.md)
- [A failed `format --force` deletes a disk file that is below `disk_size`](failed-format-deletes-small-disk-file.md)
- [A failed asynchronous write extended a truncated log with zeros](failed-write-extends-truncated-file.md)
- [`fallocate` of a file with many holes gave EIO](fallocate-of-many-holes.md)
- [`fallocate` was several changes](fallocate-steps.md)
- [`fallocate` zeroed a later write in the page cache](fallocate-zeroes-cached-page.md)
- [An outage gave the advice to raise `address_generation`](false-address-advice.md)
- [A threaded program got EDEADLK where Linux gives none](false-deadlock-through-later-holder.md)
- [A write got ENOSPC just after the return of a disk](false-enospc-after-a-disk-returns.md)
- [ENOSPC with free space, and lost preallocations](false-enospc.md)
- [LeakSanitizer reported a false leak of a daemon in a PID namespace](false-leak-in-pid-namespace.md)
- [A disk that is restored after its replicas have moved causes a false loss report](false-loss-report-after-restore-of-moved-disk.md)
- [`copy_file_range` within a file gives a false EINVAL after a remote truncation](false-overlap-after-remote-truncation.md)
- [A deadlock of fcntl locks never ended](fcntl-deadlock.md)
- [A file handle opened another file after a restart](file-handle-reuse.md)
- [A mount does not follow the remote rename of its file](file-rename-leaves-mount.md)
- [An untraceable `RWF_APPEND` write after a remote truncation is stored at the old size](flagged-append-after-remote-truncation.md)
- [Open: a write from outside the PID namespace clears a set-group-id bit that ext4 keeps](foreign-group-member-clears-set-group-id.md)
- [A lookup from another PID namespace split an inode](foreign-lookup-splits-inode.md)
- [Renames from another PID namespace stalled all nodes](foreign-rename-deadlock.md)
- [The wait for a SETATTR reply was both too long and too short](foreign-reply-timeout.md)
- [A SETATTR reply undid an announced size](foreign-reply-undoes-announcement.md)
- [`gyrefs format` did not sync the directories that it created](format-directory-sync.md)
- [Behind one blocked waiter, a free record is locked once in 2 s, or never](free-range-starves.md)
- [fsck gives no path for a damaged file that only a snapshot contains](fsck-names-no-path-in-a-snapshot.md)
- [A test of repair passed only if the cluster stopped quickly](fsck-test-depended-on-speed.md)
- [The documented fstab line unmounted after the network had stopped](fstab-line-order.md)
- [`ftruncate` from outside the PID namespace gave EINTR for ever](ftruncate-refused-for-ever.md)
- [A full disk could not catch up](full-disk-catch-up.md)
- [A completely full cluster of format 1 did not start](full-format-1-cluster.md)
- [A zeroed disk of a completely full format 1 cluster is not rebuilt (open)](full-format-1-rebuild.md)
- [A full log pipe expelled a healthy node](full-log-pipe.md)
- [A replaced disk of a full, upgraded file system was not rebuilt completely](full-upgraded-disk-never-rebuilt.md)
- [A further request of a write was stored as another call's append](further-request-taken-for-append.md)
- [`getcwd` failed for good after a rename during lookups of the old name](getcwd-fails-after-rename.md)
- [`getcwd` gave an old path after its node had resumed](getcwd-stale-after-resumption.md)
- [A grace period continues although the usage was below the soft limit](grace-period-is-not-reset.md)
- [A harmless `chmod` gave a group member ESTALE](group-member-gets-estale.md)
- [A holder without a visible descriptor stopped the mount without end](hidden-holder-of-a-lost-lock.md)
- [io_uring writes were misplaced where the kernel hides the queue](hidden-io-uring-queue.md)
- [A new daemon removed the holder file of a running one](holder-file-of-running-daemon.md)
- [A hung disk refused metadata reservations](hung-disk-refuses-reservations.md)
- [A log file on a hung disk blocked its daemon](hung-log-file.md)
- [A removal under a snapshot counted on sectors that were not free](idle-node-admits-large-truncation.md)
- [A write with `RWF_NOAPPEND` was appended](ignored-noappend-flag.md)
- [The mount helper hung if its caller ignored SIGCHLD](ignored-sigchld-hangs-mount-helper.md)
- [An incomplete replacement makes the current disk count as rolled back (open)](incomplete-replacement-invalidates-disk.md)
- [The splice barrier missed threads, and CREATE bypassed it](incomplete-splice-barrier.md)
- [The manual's incremental backup kept a half-written file](incremental-backup-keeps-partial-file.md)
- [An inherited write-only descriptor still used a stale size](inherited-descriptor-stale-size.md)
- [The first append to an inherited log is cut after a remote truncation](inherited-log-append-cut.md)
- [One user at the inode limit makes each snapshot stall all writers](inode-limit-delays-snapshots.md)
- [`inspect` showed another user's private file](inspect-permission.md)
- [A lock downgrade that failed with EINTR had taken effect](interrupted-downgrade.md)
- [An interrupted `flock` wait removed a later shared lock of its description](interrupted-flock-removes-shared-lock.md)
- [A leader that reaches neither enough disks nor another manager keeps its role](isolated-leader-without-reporters.md)
- [A job of another user kept writing beside a daemon in a container](job-of-another-user-outside-pid-namespace.md)
- [The job of an exited locker writes under a lost lock](job-of-exited-locker-writes.md)
- [A job wrote to the local disk after an unmount, or below an unprotected mount point](job-outlives-unmount.md)
- [The fork records missed jobs of a lost lock, and included others](jobs-missing-from-fork-search.md)
- [The fifth pause of 5 s expelled a node](join-delay-expels-a-lapsed-node.md)
- [`fallocate` with only `FALLOC_FL_KEEP_SIZE` set no times](keep-size-sets-no-times.md)
- [`use_kernel_cache` gave outdated attributes after each pause of the machine](kernel-cache-after-a-machine-pause.md)
- [The death of an agent during an exchange detaches both nested mounts (open)](killed-agent-detaches-exchanged-mounts.md)
- [A killed process waited for two timeouts](killed-process-waits-for-two-timeouts.md)
- [A killed reader with several threads stalled its user's calls](killed-reader-keeps-user-memory.md)
- [One slow survey made a healthy node lapse](lapse-after-one-survey.md)
- [One short lapse stalled 128 ranks for 49 s, and killed some with SIGBUS](lapse-of-a-node-with-many-ranks.md)
- [A write that a lapse interrupted changed no time of the file](lapsed-write-keeps-times.md)
- [A link that dropped only large packets blocked a file for good](large-packet-loss.md)
- [A truncation of many extents blocked its file, and a read of them took 1.9 KB for each](large-truncation-blocks-its-file.md)
- [A large ZERO_RANGE was two changes](large-zero-range-not-atomic.md)
- [A change took effect after an abort or a stop had failed its call](late-effect-after-abort.md)
- [A cut-off watcher missed an extension that timed out](late-extension.md)
- [A failed write changed the modification time later](late-time-change.md)
- [Each new leader waited for a silent node's whole invalidation time](leader-change-restarts-invalidation-time.md)
- [The leader's role alternated between two managers without end](leader-role-alternates.md)
- [An integer option with a leading zero was octal](leading-zero-is-octal.md)
- [Leftover `added` entries deny the majority of a migration (open)](leftover-entries-deny-majority.md)
- [A late lease killed every appender with a file size limit](limited-appender-killed-by-marker.md)
- [A link that had taken effect gave EIO after a lapse](link-fails-after-lapse.md)
- [After a restore, `linkat` of an old descriptor named another file](link-of-a-retired-node-id.md)
- [The cached size stayed too high after a truncation through another node id](local-truncation-misses-other-node-ids.md)
- [A stalled write delayed calls on unrelated files](lock-agent-delays-unrelated-files.md)
- [A lock of a closed file caused a conflict](lock-outlasts-close.md)
- [A long queue of lock waiters deposes each manager in turn](lock-queue-deposes-managers.md)
- [An interrupted wait downgraded a write lock](lock-record-out-of-grant-order.md)
- [A POSIX lock outlived its process, and then stopped the mount](lock-release-waits-for-reopening.md)
- [A lock that only a mapping retained was lost without a refusal](lock-retained-by-mapping.md)
- [A lock call succeeds without the size, and the position after the append is wrong](lock-succeeds-without-size.md)
- [The test of locks during a failover failed in two runs of three](lock-test-restarts-leader-early.md)
- [A lock wait failed with EIO after a signal](lock-wait-fails-after-signal.md)
- [A lock wait through a closed descriptor released other locks, or leaked its own](lock-wait-through-closed-descriptor.md)
- [The loss of one claim in a lapse cancelled the release of any lock](lost-claim-cancels-releases.md)
- [Killed processes that waited for a lock never exited after a lapse](lost-interrupts-of-lock-waits.md)
- [A program went on writing after it had lost its lock](lost-lock-holder-writes.md)
- [The timeout of a lost lock terminated processes that only had the file open](lost-lock-timeout-kills-readers.md)
- [The holders of a lost flock lock were identified by counting descriptions](lost-lock-wrong-description.md)
- [A directory lacked entries without an error after the loss of a metadata log](lost-log-hides-missing-entries.md)
- [A lost or outdated region table frees the shards on intact disks](lost-region-table-trims-intact-shards.md)
- [Five statements about the operator's tools were false](manual-statements-of-operator-tools.md)
- [Thousands of lost locks on shared files escape lost_lock_timeout](many-lost-locks-escape-the-timeout.md)
- [Many threads on a machine delayed the splice barrier until writes failed](many-threads-delay-the-splice-barrier.md)
- [A metanode reported itself, and was expelled without a fault](metanode-reports-itself.md)
- [A manager did not say why changed addresses gave no leader](missing-address-advice.md)
- [A mount in a namespace without a process was detached](mount-in-namespace-without-process.md)
- [The test of `rmdir` after `umount` failed beside other tests](mount-point-test-meets-a-namespace-copy.md)
- [A move stored an empty shard as verified](move-marks-empty-shard-verified.md)
- [A new leader that was cut off from more than f failure groups kept its role](new-leader-without-disks.md)
- [A manager that started during a lapse deferred all lock calls](new-manager-defers-unrelated-locks.md)
- [Overwrites got ENOSPC while one of six disks was down](no-compaction-during-outage.md)
- [No leader is elected after a term ends during a split](no-leader-after-unpublished-split.md)
- [A lazily unmounted daemon removed the fork records of its successor](old-daemon-removes-fork-records.md)
- [A paused watcher kept the old end of a file after a late change](old-end-after-late-report.md)
- [One broken link to the leader ended a job](one-link-to-the-leader.md)
- [One total loss of metadata counted twice](one-loss-counted-twice.md)
- [Open: programs write into the bare mount point](open-bare-mount-point.md)
- [An `open` behind a stalled rename took 64.5 s](open-behind-stalled-rename.md)
- [Bugs of reads and writes that stay open](open-call-limits.md)
- [Six bugs in the tracking of lost locks](open-cases-of-lost-lock-tracking.md)
- [Late finds in disk management (fixed)](open-disk-management.md)
- [Many open files stalled a node after a pause](open-files-stall-rejoin.md)
- [One invalid batch makes every replica of its disk incomplete (open)](open-invalid-batch.md)
- [Open bugs of the kernel's caches](open-kernel-caches.md)
- [Bugs of locks and append positions that stay open](open-lock-limits.md)
- [Open bugs of the membership and the network](open-membership-and-network.md)
- [Overwrites get ENOSPC beside a block server that is cut off from the others (open)](open-overwrites-beside-partitioned-server.md)
- [A manager from before a format installs its disk table](open-previous-manager-restores-disk-table.md)
- [Simulator seeds that stall for 60 s](open-simulator-stalls.md)
- [An open without a recall omitted the write mode](open-without-recall-omitted-write-mode.md)
- [An orphan from its holder's tick was not refused after a wraparound of the ids](orphan-after-id-wraparound.md)
- [An orphan without a fork record wrote under a lost lock](orphan-without-fork-record.md)
- [An orphaned job went on writing after the loss of its lock](orphaned-job-writes.md)
- [One block server's outdated addresses spread to the cluster](outdated-addresses-spread.md)
- [Outdated anchors aborted a block server](outdated-anchors-abort.md)
- [One outdated configuration file caused a false report of lost metadata](outdated-file-reports-loss.md)
- [The verdict "outdated" was forgotten at a restart](outdated-verdict-forgotten.md)
- [`copy_file_range` accepted overlapping ranges of one file](overlapping-copy-between-node-ids.md)
- [An overwrite of a preallocated range gets ENOSPC](overwrite-of-preallocated-range.md)
- [Open: an io_uring overwrite gets EINTR after another node has rewritten the file](overwrite-refused-after-remote-rewrite.md)
- [A plain io_uring overwrite got EINTR after a remote rewrite](overwrite-refused-after-rewrite-of-closed-file.md)
- [Overwrites time out if the remaining quota fits only a few writes](overwrites-wait-for-quota-credit.md)
- [A descriptor missed its own node's change of an ACL by path](own-acl-change-misses-descriptor.md)
- [`F_OFD_GETLK` with `F_UNLCK` returned the lock of another owner](own-lock-query.md)
- [Fix](page-faults-share-a-timeout.md)
- [Writes to a block server promoted the same pages for ever](page-promotion-livelock.md)
- [SIGBUS and EIO when a file is truncated and grows](page-read-after-truncation.md)
- [A page READ behind an invalidation had no timeout](page-read-behind-barrier-has-no-timeout.md)
- [`format --force` overwrote another file than the configured one](parent-path-ignores-symbolic-link.md)
- [A block server overwrote the partition table of a reused disk](partitioned-disk-overwritten.md)
- [`test_partly_failed_write_stores_a_prefix` failed on a new kernel build](partly-failed-write-test.md)
- [A loop over paths got EIO early, and a path with `..` had no timeout](path-loops-share-a-timeout.md)
- [A periodic signal kept a lock request waiting without limit](periodic-signal-restarts-lock-wait.md)
- [Preallocated writes took the margin that the widening needs](preallocated-writes-take-the-margin.md)
- [A prepared write waits for space twice](prepared-write-waits-for-space-twice.md)
- [A manager from before a format writes its disk table into the new cluster](previous-manager-overwrites-disk-table.md)
- [The daemon read the `/proc` of another PID namespace](proc-of-another-pid-namespace.md)
- [`project create` reports an outside link that does not exist](project-create-reports-false-outside-link.md)
- [The project scan locks the directories of all links of a file at once](project-scan-locks-all-link-directories.md)
- [Unlinks in random order filled the log of a full disk](promoted-pages-stay-in-log.md)
- [`fs.protected_hardlinks` and `fs.protected_regular` were read only at mount time](protected-settings-read-once.md)
- [A test's ptrace steps outlasted the lease](ptrace-steps-outlast-lease.md)
- [Any user got root's queries through an overlay](queries-through-an-overlay.md)
- [Thousands of queued token requests make their node lapse repeatedly](queued-token-requests-block-node.md)
- [The ranks of a mount waited for their ENOSPC in turn](queued-writes-wait-for-enospc-in-turn.md)
- [`quota set --grace` is discarded for an account without limits](quota-set-discards-grace-period.md)
- [`sendfile` returned zeros after a copy had raced with a truncation](raise-after-page-wait.md)
- [A read-ahead of several READs blocked the invalidation at the end of a lease](read-ahead-blocks-lease-end-invalidation.md)
- [A new read was refused as a continuation, and a continuation was not checked](read-taken-for-continuation.md)
- [A second SQLite connection read without a lock after an expulsion](read-under-lost-posix-lock.md)
- [A reader under a lost lock mixes two versions of a file](reader-under-lost-lock-mixes-versions.md)
- [A reader without links to the block servers blocks remote writers](reader-without-disk-links-blocks-writers.md)
- [Two kinds of reads under a lost lock skipped the version check](reads-that-skip-the-version-check.md)
- [The return of a rebuilt disk after its replacement went unnoticed](rebuilt-predecessor-undetected.md)
- [A late shard confirmation restored the records that a test had destroyed](record-recovery-test-and-confirmations.md)
- [An untraceable caller got EINTR after a wait for a lock](refusal-after-lock-wait.md)
- [After one failed write, the overwrites of an untraceable caller got EINTR thousands of times](refused-continuations-multiply.md)
- [`gyrefs format --force` deletes a shared disk file before it refuses](refused-format-deletes-shared-disk.md)
- [A refused repair gets a lapsed node expelled](refused-repair-expels-lapsed-node.md)
- [The test of refused trims refused no trim](refused-trim-test-refused-no-trim.md)
- [A node without links to the block servers rejoins and blocks its own recovery](rejoin-without-disk-links-blocks-recovery.md)
- [A relayed change count made a harmless rollback look like a loss](relayed-count-reports-false-loss.md)
- [`fsync` on another node ignored lost buffered writes](remote-fsync-ignored-lost-writes.md)
- [A remote truncation inspects a process once for each opening thread](remote-truncation-slow-beside-threads.md)
- [A truncation or the deletion of a snapshot stopped a full cluster](removal-ahead-of-its-frees.md)
- [A removed working directory gives ESTALE after an expulsion](removed-directory-after-expulsion.md)
- [A removed disk delays every later failover by 4.3 s](removed-disk-delays-failover.md)
- [A removed FIFO or working directory gave ESTALE](removed-fifo.md)
- [After ESTALE, a removed file counted toward its quota for 2 s](removed-file-counts-after-estale.md)
- [A remote rename detaches the mounts below its directory](rename-detaches-mounts.md)
- [An open FIFO gives ESTALE after a remote rename and a local unlink](renamed-fifo-estale.md)
- [Renames of many nodes onto one name took quadratic time](renames-onto-one-name.md)
- [A repair beside a stopped disk left an intact cluster critical](repair-beside-stopped-disk.md)
- [A repair changed the modification time of a damaged file](repair-changes-mtime.md)
- [A repair could delete pages of the region table](repair-deletes-table-pages.md)
- [A repair removed the names of intact files during a split](repair-during-split.md)
- [A short repair ended before a replica asked for its merge](repair-ends-before-a-merge.md)
- [A repair discarded data although its output was lost](repair-ignores-output-errors.md)
- [Without a leader, a repair merges replicas while a node is mounted](repair-merges-beside-mounted-node.md)
- [A repair skipped the disks that its configuration file lacked](repair-skips-unlisted-disks.md)
- [A repair stalls beside a full, outdated disk](repair-stalls-beside-deferred-entries.md)
- [Without a leader, a repair takes a manager for a mounted node](repair-takes-manager-for-node.md)
- [A repair test stopped the wrong disk](repair-test-stops-wrong-disk.md)
- [With a long lease, a repair times out before it merges damaged replicas](repair-times-out-with-long-lease.md)
- [With a snapshot, `fsck --repair` filled a file system that was 40% full](repair-under-snapshot-fills-file-system.md)
- [A repair waited for a node that had exited](repair-waits-for-departed-node.md)
- [A repair waited silently for a stopped disk](repair-waits-for-stopped-disk.md)
- [A repair waits for an unmount without naming the node](repair-waits-silently-for-unmount.md)
- [The deletion of a snapshot reported repaired damage again](repaired-damage-is-reported-again.md)
- [sendfile gave EIO after a pause of its daemon](repeated-read-fails-after-a-pause.md)
- [`disk replace` reports a stopped block server as up after a change of the leader](replace-reports-stopped-server-as-up.md)
- [The old block server of a replaced disk blocked a cold start](replaced-server-blocks-cold-start.md)
- [The old block server of a replaced disk disabled its replacement](replaced-server-returns.md)
- [A replacement took the boot of the replaced server for its own rollback](replacement-reports-false-rollback.md)
- [Moves of metadata starved the replacement of a disk](replacement-starved-by-moves.md)
- [The replay of a deadlocked cluster consumed the extension of its logs](replay-consumes-log-extension.md)
- [`stat` could give the size marker, and `lseek` failed in a pause](reply-under-the-size-marker.md)
- [After a network outage, a reply waits for an old retransmission](reply-waits-for-retransmission.md)
- [A process that had run on other disks overwrote the current ones](requests-of-another-history.md)
- [A restart during the upgrade of a full cluster left it unable to start](restart-during-full-upgrade.md)
- [Restarts prevented the scrub of metadata pages](restarts-prevent-metadata-scrub.md)
- [Three documented procedures were incomplete](restore-procedures.md)
- [The manager of a restored copy stopped the original cluster](restored-copy-leads-the-original.md)
- [A suspended repair expelled the nodes of a repaired cluster](resumed-repair-expels-nodes.md)
- [A retransmitted disk command undoes a later one](retransmitted-disk-command.md)
- [One rolled-back disk caused a false report of lost metadata](returned-disk-reports-false-loss.md)
- [A returning `write` explained the request of an io_uring entry](returning-write-explains-ring-request.md)
- [A process with the id of a killed agent is taken for it](reused-agent-id.md)
- [A late release removed the lock of the next owner](reused-lock-owner.md)
- [A reused process id disables the refusal of an orphan](reused-process-id-hides-orphan.md)
- [A directory has the wrong parent after its rename is reverted during a lapse](reverted-rename-after-lapse.md)
- [A stalled unlink passed with a revoked directory permission](revoked-permission-after-stall.md)
- [An io_uring append overwrote data during a `splice` or `io_submit` of its thread](ring-append-during-splice.md)
- [An io_uring append overwrote another node's record after a truncation](ring-append-overwrites-after-truncation.md)
- [An io_uring append overwrote the middle of a record during a truncation](ring-append-overwrites-during-truncation.md)
- [An io_uring read returned bytes beyond the end of the file](ring-continuation-served.md)
- [An io_uring append overwrote a synced record](ring-entry-taken-for-system-call.md)
- [An io_uring overwrite got EINTR after another node had rewritten the file](ring-overwrite-refused-after-rewrite.md)
- [Two more confusions of a system call and an io_uring entry](ring-request-attribution.md)
- [After an unmount on the host, a remote rmdir misses a container](rmdir-misses-second-container.md)
- [A rollback is not reported after the only current replica has moved](rollback-unreported-after-move.md)
- [A rolled-back disk and a late start lost synced files](rollback-with-late-start.md)
- [A test whose server answered no keepalives](rpc-test-keepalives.md)
- [A scrub failed during overwrites](scrub-fails-during-overwrites.md)
- [A scrub passed, or never ended, although every replica of some metadata was corrupt](scrub-misses-or-waits-for-damaged-metadata.md)
- [A scrub exited with 0 although it could not repair metadata](scrub-passes-with-lost-metadata.md)
- [`lseek` deadlocked with the agent's wait for the inode lock](seek-deadlocks-with-agent.md)
- [lseek(SEEK_END) returned the size marker after a lapse](seek-end-after-a-lapse.md)
- [`SEEK_HOLE` and `SEEK_DATA` combined two states of a file](seek-without-token.md)
- [The mount daemon died of SIGSEGV after SIGTERM](segfault-after-sigterm.md)
- [`sendfile` failed with ENOMEM beside large reads](sendfile-fails-beside-large-reads.md)
- [`sendfile` and `splice` took `RWF_APPEND` from a finished io_uring entry](sendfile-takes-finished-ring-flags.md)
- [A setuid command under a lost lock extends the refusal to root](setuid-command-extends-refusal-to-root.md)
- [A long pause of the daemon cut a large read](short-read-after-pause.md)
- [SIGTERM cut a read inside a file short](short-read-on-stop.md)
- [A rollback of under 4 s went unreported (narrowed)](short-rollback-unreported.md)
- [A system test left two stopped agents behind](shutdown-test-leaves-stopped-agents.md)
- [SIGBUS when a copy refilled a punched range](sigbus-after-copy-into-hole.md)
- [A late lease killed the ranks that read a mapping](sigbus-after-late-lease.md)
- [SIGBUS in the last page of a growing file after repeated pauses of the daemon (open)](sigbus-after-repeated-pauses.md)
- [A page fault waited for the announcement that waited for it](sigbus-behind-announcement.md)
- [SIGBUS when a hole punch raced with a remote write](sigbus-during-hole-punch.md)
- [SIGTERM released a lock before the write of its holder](sigterm-unlocks-before-write.md)
- [A server without free descriptors logged nothing](silent-accept-failure.md)
- [The simulation of 2,000 nodes failed on a loaded machine](simulation-timeout-under-load.md)
- [Three seeds that failed by errors of the simulator](simulator-fault-accounting.md)
- [A write-only descriptor relied on the size watch of another descriptor](size-watch-of-another-descriptor.md)
- [Slow machines receive the last writes of a large cluster (open)](slow-disks-take-the-last-writes.md)
- [A shutdown cut a slow split call short](slow-split-call-cut-by-shutdown.md)
- [`gyrefs top` splits a job of Slurm 26.05 by task](slurm-job-is-split-in-top.md)
- [A smaller added disk got no data](small-disk-gets-no-data.md)
- [A truncation of a few bytes gave ENOSPC](small-truncation-gives-enospc.md)
- [A waiting `snapshot create` blocks its directory](snapshot-command-blocks-its-directory.md)
- [A snapshot contains a part of one `copy_file_range` call](snapshot-contains-part-of-a-copy.md)
- [The creation of a project's snapshot gave ENOTDIR after a concurrent deletion](snapshot-deleted-during-its-creation.md)
- [The times of `.snapshots` miss a deletion, or go back](snapshot-directory-time-goes-back.md)
- [Archives of snapshots gave hard-linked files the contents of others](snapshot-inode-numbers-merge-files.md)
- [A snapshot keeps the space of an `O_TMPFILE` file](snapshot-keeps-space-of-unnamed-file.md)
- [`splice` ended at an obsolete size during a local truncation](splice-ends-at-an-obsolete-size.md)
- [`splice` failed with EIO on a healthy node](splice-error-under-marker.md)
- [The splice barrier missed a call whose descriptor was closed](splice-with-closed-descriptor.md)
- [`splice` calls from one pipe to different files added their timeouts](splices-from-one-pipe-add-timeouts.md)
- [Two wrong sizes after a split write](split-write-sizes.md)
- [`getxattr` returned an ACL that another node had changed](stale-acl-of-a-descriptor.md)
- [A mapping returned old bytes if its silent node had a large page cache](stale-mapping-behind-large-page-cache.md)
- [A node that was expelled during its shutdown kept its pages](stale-pages-after-expulsion-in-shutdown.md)
- [`stat` returned an outdated size during a local truncation](stale-stat-during-truncation.md)
- [A stall moved the role to a machine that only seemed idle](stall-makes-machines-seem-idle.md)
- [Stalled reads starve the read of an intact file](stalled-reads-starve-another-read.md)
- [Repeated expulsions for a stalled revoke cause no admission delay](stalled-revokes-bypass-admission-delay.md)
- [After a long outage, every writer called every other node](stalled-writers-notify-all-nodes.md)
- [A standby manager executes a finished disk command again](standby-repeats-disk-command.md)
- [A start waits although only `f` failure groups are down](start-waits-for-a-missing-disk.md)
- [A program that starts during a lapse is taken for overwritten](starting-program-fails-after-a-lapse.md)
- [`mkdir` timed out on a saturated machine, without a fault](starved-mount-search.md)
- [`stat` could miss a remote truncation at the start of a local one](stat-at-the-start-of-a-truncation.md)
- [A `stat` missed an append that had timed out](stat-on-the-metanode-misses-a-timed-out-append.md)
- [`gyrefs status` aborts if it cannot write a large report](status-aborts-on-write-error.md)
- [`status` was healthy while a replaced disk was still empty](status-healthy-with-empty-disk.md)
- [`lseek` and `fstat` time out on a file whose size is in the range of the marker](stored-size-in-the-marker-range.md)
- [`ftruncate`, `fallocate` and `copy_file_range` stored a position from the size marker](stored-size-marker.md)
- [A start with zeroed disks in place of the region table's replicas frees all data](swapped-disks-trim-all-data.md)
- [A replica that dies during a move stalls its group for 3 s](switch-with-dead-peer.md)
- [`sync` and `syncfs` did not cover buffered files](sync-of-buffered-files.md)
- [`tar --sparse` cut a file at a read error, and exited with 0](tar-ignores-read-error.md)
- [The documented tar backup omits extended attributes after an expulsion](tar-omits-attributes-after-an-expulsion.md)
- [`tar --sparse` wrote a corrupt archive](tar-sparse-archive.md)
- [The test workers kept thousands of zombies](test-workers-keep-zombies.md)
- [A rename that timed out left `..` at the old parent](timed-out-rename-keeps-entry.md)
- [A write that has timed out keeps the preallocated space of its repetition](timed-out-write-keeps-preallocated-space.md)
- [Queued creations added their timeouts, and unrelated writes shared one](timeouts-of-queued-calls.md)
- [Token shards moved between two managers without end](token-shards-alternate.md)
- [Token shards stay on the leader after the other managers return (open)](token-shards-stay-on-one-manager.md)
- [An io_uring call above the request size was torn](torn-ring-calls.md)
- [A small io_uring read mixed two writes](torn-small-ring-read.md)
- [An io_uring read of many buffers across the end of a file mixed two writes](torn-vector-read-across-the-end.md)
- [Any transaction could overdraw the disk log](transactions-overdraw-disk-log.md)
- [`ftruncate` by every rank of a large job failed with EIO](truncation-by-every-rank.md)
- [A failed asynchronous write removed another node's records, and `ftruncate` gave EPERM](truncation-outside-pid-namespace.md)
- [A truncation under a snapshot waited for its own reservation](truncation-waits-for-its-own-reservation.md)
- [Neither of two dead disks could be removed](two-dead-disks-cannot-be-removed.md)
- [The space of unaligned overwrites was never freed](unaligned-overwrites-are-not-compacted.md)
- [A changed frame with a valid checksum was accepted](unauthenticated-frames.md)
- [One write over a fragmented range was an unbounded transaction](unbounded-overwrite.md)
- [A removal beside a smaller disk failed midway](unequal-removal-fails-midway.md)
- [The versions of unflushed writes fill the disk logs](unflushed-versions-fill-disk-log.md)
- [An unlock from `SEEK_END` of a deleted file did not end the refusal](unlock-of-deleted-file-keeps-refusal.md)
- [An `O_TMPFILE` file cannot be linked after a change of its project](unnamed-file-keeps-its-project.md)
- [A leader to which nobody could connect kept its role](unreachable-leader-keeps-its-role.md)
- [A leader that no node could reach expelled every node](unreachable-new-leader.md)
- [An unreachable disk blocked the rebuild of another](unreachable-target-blocks-rebuild.md)
- [Attribute changes and scans stopped a full cluster](unreserved-metadata-growth.md)
- [Added disks that had not started counted as failed groups](unstarted-disks-count-as-failed.md)
- [An untraceable child from before an OFD lock kept writing](untraceable-child-from-before-ofd-lock.md)
- [An untraceable job with the inherited descriptor kept writing](untraceable-job-of-exited-opener.md)
- [A plain write or `ftruncate` of an untraceable caller gets EINTR (partly fixed)](untraceable-overwrite-refused.md)
- [An untraceable io_uring read returned bytes beyond the end of the file](untraceable-ring-continuation.md)
- [An untraceable program unlocked at a stale `SEEK_END`](untraceable-unlock-at-stale-end.md)
- [An unused io_uring queue lets an append be stored in a hole](unused-queue-lets-append-into-hole.md)
- [Three commands mishandled unusual paths](unusual-command-paths.md)
- [Processes that upgrade a shared lock get EDEADLK one at a time](upgrade-deadlocks-end-serially.md)
- [The usage totals of many owners deadlocked a full file system](usage-totals-fill-disk-logs.md)
- [The estimate of versions counted preallocated sectors as free](version-estimate-counts-preallocated-sectors.md)
- [The estimate of its versions refuses a truncation that fits](version-estimate-refuses-truncation.md)
- [`..` missed renames after a rejoin](watches-missing-after-rejoin.md)
- [The weather example lost its checkpoint, or continued from a wrong one](weather-example-drops-errors.md)
- [A mount advertised a wildcard address](wildcard-listen-address.md)
- [Other spellings of a wildcard address were accepted](wildcard-listen-spellings.md)
- [A write after a late lease renewal made its file 8 EiB long](write-at-marker-position.md)
- [A write reused a pin that did not cover it, and was lost](write-beyond-call-pin.md)
- [Large writes from a mapping deadlocked the inspection threads](write-from-mapping-deadlocks-inspections.md)
- [A write on a healthy cluster got EIO one minute after a short stall](write-inherits-an-ended-stall.md)
- [A write-only file kept its old size and owner after a lapse](write-only-file-after-a-lapse.md)
- [Locks and size limits used a stale size on a node without readers](write-only-stale-size.md)
- [A write on full disks waited without a bound for moves through a slow disk](write-waits-for-slow-moves.md)
- [Writes wait for a data mover whose moves all fail](writes-wait-for-failing-moves.md)
- [An MPI rank that polled with `sched_yield` stalled a size announcement](yielding-thread-stalls-announcement.md)
- [Zero-copy sends had no fallback](zero-copy-without-fallback.md)
- [A loop of `FALLOC_FL_ZERO_RANGE` defers every ENOSPC (open)](zero-range-defers-enospc.md)
- [ZERO_RANGE erased data and then failed on a full file system](zero-range-on-full-file-system.md)
- [A zeroed range changed its file again after a lapse](zero-range-repeated-after-lapse.md)
- [A large ZERO_RANGE reserved space beyond a truncation](zero-range-reserves-beyond-truncation.md)
- [FALLOC_FL_ZERO_RANGE failed after two lapses in a row](zeroing-across-two-lapses.md)
- [`sendfile` returned zeros after a `stat` had lowered the cached size](zeros-during-marker-transitions.md)
- [`sendfile` rarely returns zeros from a rotated log that is also mapped (open, unconfirmed)](zeros-in-a-rotated-and-mapped-log.md)
- [`sendfile` returned zeros that a rotated log had never contained](zeros-in-a-rotated-log.md)
