# An orphaned job went on writing after the loss of its lock

Found while [the holders' writes](lost-lock-holder-writes.md) were fixed, model-labelled, and listed as a known issue.

## Symptom and cause

A program locked a file and ran `sh -c 'job &'`. After an expulsion or a restart of the daemon, the job still changed files, although another node had the lock.
The job has no descriptor of the lock, and `/proc` shows a subreaper or init as its parent once the shell has exited.

## Options

| Option | Verdict |
|---|---|
| The session, process group or cgroup of the holder | It also contains unrelated commands of the same shell, and `setsid` leaves the first two. |
| Poll the children of each holder | The shell lives for a millisecond. |
| An inherited `perf_event` on the holder | It attaches to the application, and the holders of a `flock` lock are unknown at the grant. |
| The process connector, with exit events that mark orphans | The event of a main thread does not mean that its process has ended. |
| **The process connector, with fork events only** | Chosen. `kill` with the signal 0 finds the exited processes whenever the table has doubled. |

`ForkRecorder` subscribes before the first grant, and stops at the first fork after the last lock. `ForkTable` gives the nearest live ancestor, and the time of the fork by which that
started the chain. A lock counts only if it precedes that time, so a service that a shell has detached earlier is not refused. The records are in a file too, for the next daemon.

## Cost

While a mount has a lock, each fork of the machine wakes its daemon, which appends 32 bytes to a file in `/run`. A paused daemon can hold 32 MiB of the kernel's memory for events.
A server that a holder has detached under its lock, such as a compiler daemon, is refused until the holder closes the lost lock. We did not measure the time for each fork.

## Left

No process records a fork while the daemon is down, and the connector serves only the initial PID and network namespaces. A process that outlives the daemon would cover only the first case.
[The groups of the holder](orphan-without-fork-record.md) later covered most of both.

An independent test of the change found [a race in the compaction](compaction-loses-orphan.md).

## Tests

`test_orphaned_job_of_a_holder_changes_nothing_after_the_loss_of_the_lock` in `tests/system/test_lost_locks.py`, which also checks two unrelated orphans, and `ForkTableTest`.
