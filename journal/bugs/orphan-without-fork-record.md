# An orphan without a fork record wrote under a lost lock

Left open by [the fork recording](orphaned-job-writes.md), model-labelled.

## Symptom and cause

A holder ran `sh -c 'job &'` while its daemon was down, or in the container of its daemon. After the loss of the lock, the job still created files. No process had received its fork event.

## Options

| Option | Verdict |
|---|---|
| A recording process that outlives the daemon | Exact while it lives. It gets no event in a container, ends with the unit or the container of the daemon, and otherwise remains after an unmount. Built and removed, see below. |
| Refuse every process without a record that started after the grant | Misses nothing. In a container it refuses every later command, and on a host every service that started during the gap. |
| Refuse the session, process group or cgroup of the holder | It includes the other commands of a shell, which must keep working. |
| **The same, if the parent is outside that group and the origin is unknown** | Chosen. The commands of a shell have their parent in the group. An orphan has init or a subreaper. |

The rule applies only after a gap: a restart, dropped events, or no connector. A chain of records that ends at an exited process without a record counts too, if that process forked after the gap.
Under systemd, the cgroup also identifies a job that has called `setsid`.

## Cost

A process of unknown origin that is in the group for another reason gets EIO until the holder closes its lost lock. Examples are another orphan of the same login, and a later member of the holder's pipeline.
Start times have a resolution of 10 ms, so that includes an orphan from just before the grant.

## Inherited descriptors

At first, only the opener and the locker were compared. Now each process is a candidate holder of a `flock` or OFD lock. That costs a search of `/proc` for each change,
but only by a process of unknown origin whose groups differ from its parent's, and while a lock is lost. Test: `test_orphan_of_a_holder_that_has_inherited_its_descriptor_is_refused`.

An independent test of that change, model-labelled, found that the search ran for each lock. With 500 locks and 2,400 processes, an unrelated `mkdir` took 55 s and gave EIO, against 0.065 s before.
One search now serves all locks. It still takes 0.1 to 0.6 s on such a loaded machine, which is better than a write without the lock.
Test: `test_search_for_the_holder_of_an_orphan_is_not_repeated_for_each_lock`.

## An exited parent from before the grant

The same test found a false EIO after a clean restart. A script that was older than the lock, in the holder's session, ran `job &` and exited. The job's fork had a record, but the script's had none, so the origin was unknown.
Trusting each recorded fork would let the job of a child from the gap write. A daemon that adopts holders therefore reads the start times of all processes once, off the event loop, and compares that of the exited ancestor with the grant.
The false EIO remains if the ancestor exits before that scan, which includes the scan of a second restart.
Tests: `test_orphan_of_a_process_from_before_the_grant_is_not_refused`, and `test_orphan_of_an_unrecorded_child_is_refused_after_each_restart` for the opposite case.

## A failed attempt: the standby recorder

With 395d611, the daemon started `gyrefs-forks` at its first lock. That process shared the connector socket, and recorded from the daemon's exit until the next daemon started or no holder remained.
Its own tests passed: a restart on a host caused neither an escape nor a false refusal. The wrong guess was that leaving the unit's cgroup and exiting with the last holder answered the objections in the table.
An independent test of the change, model-labelled, found four deterministic bugs, none of which needed a fault:

| Case | Result | Cause |
|---|---|---|
| `umount -l` with an open file, and a new mount | The mount took 5.2 s instead of 0.1 s, and the new node was expelled. | The event loop waited 5 s for the old standby, with a lease of 4.25 s. |
| SIGTERM with 500 `flock` locks and about 7,000 processes, then the holder's exit | The same stall and expulsion. The standby still ran 15 s after the next unmount, and had used 20.8 CPU seconds. | It searched all descriptors twice for each lock. |
| SIGTERM to the daemon's `name=systemd` cgroup of version 1 | The standby was still in it after 20 s. By inference, systemd would wait 90 s at each stop. | It left only the hierarchies with a freezer, and blocked all signals. |
| A lazily unmounted daemon exits after its successor's first lock | At the next restart, an orphan wrote without the lock. | It unlinked the lock file of the successor's standby, which then exited. |

These are worse than the bug, which needs a fork while the daemon is down, so the process was removed. The supervisor cannot record instead, because its exit is a part of a stop.
Only the gap time in the record file remains, without which a second restart forgot the first. The removal of a successor's record file was [fixed later](old-daemon-removes-fork-records.md).

## Left

Forks still have no record in a container, after dropped events, and while no daemon runs. Tracing a holder, attaching inherited perf events to it, or moving it to a cgroup would change an application.
A BPF tracepoint needs privileges on the host, with which the daemon can run there.

- An orphan whose new parent is in every group that it shares with the holder, as below a container's entry script. `/proc` shows it exactly like an ordinary child of that parent.
  `test_job_that_is_orphaned_while_no_daemon_runs_changes_nothing` is the expected failure, because the test process is such a subreaper.
- The false refusal under Cost, for the same reason: `test_unrelated_orphan_without_a_fork_record_is_not_refused`.
- A holder outside the PID namespace, after a restart. Its requests carry the id 0 and a user, and the kernel hashes lock owners with a key for each mount, so they equal those of the user's other programs.
  Refusing that user could not end either: the close goes to the dead mount, and `/proc` does not show the exit. The entry in `fusectl` lasts as long as any bind mount or working directory on the dead mount.
  `test_holder_outside_the_pid_namespace_changes_nothing_after_a_restart` is the expected failure.

## Tests

`test_orphan_without_a_fork_record_is_refused_in_a_group_of_the_holder` and `test_orphan_beside_a_daemon_in_a_container_is_refused` in `tests/system/test_lost_locks.py`
