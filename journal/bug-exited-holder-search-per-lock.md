# The daemon searches all descriptors twice for each adopted flock lock

Open. Found by an independent test of locks, model-labelled. It costs only CPU time, so it has no test.

## Symptom

The holder of 500 `flock` locks exited after a restart of the daemon, on a machine with about 7,000 processes. From 20 to 30 s later, the idle daemon still used 8.4 to 9.3 CPU seconds in 2 runs,
against 0.01 s with POSIX locks. A write and SIGTERM were not delayed. The released commits were not run.

## Cause, by reading

`remove_ended_holders` checks each lock separately, and `has_remaining_process` searches `/proc` twice for a process that has inherited the descriptor.
The removed [standby recorder](bug-orphan-without-fork-record.md) had the same cost.

## Fix left to try

None was attempted. Let one pair of searches serve all locks. The second search must remain, because one can miss a descriptor that a parent passes to a new child before it exits.
