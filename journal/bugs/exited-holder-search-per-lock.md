# The daemon searches all descriptors twice for each adopted flock lock

Found by an independent test of locks, model-labelled.

## Symptom

The holder of 500 `flock` locks exited after a restart of the daemon, on a machine with about 7,000 processes. From 20 to 30 s later, the idle daemon still used 8.4 to 9.3 CPU seconds in 2 runs,
against 0.01 s with POSIX locks. A write and SIGTERM were not delayed. The released commits were not run.

## Cause

`remove_ended_holders` checked each lock separately, and searched `/proc` twice for a process that has inherited the descriptor.
The removed [standby recorder](orphan-without-fork-record.md) had the same cost.

## Fix

`find_ended_holders` makes one pair of searches for all locks. The second search remains, because one can miss a descriptor that a parent passes to a new child before it exits. It has no known cost.

## Test

`test_search_for_an_exited_holder_is_not_repeated_for_each_lock` in `tests/system/test_lost_locks.py` counts the daemon's read calls.
