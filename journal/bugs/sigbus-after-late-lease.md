# A late lease killed the ranks that read a mapping

## Symptom

An independent test of scale, model-labelled, let 128 ranks read random bytes of a private mapping of 512 MiB, and paused the managers for 5 s. 125 to 128 ranks died of SIGBUS on 4 cores, although the node did not lapse.

## Cause

Each rank that faulted on a dropped page locked new pages. The invalidation then started again at the beginning of the file, where it met the next such READ. After 32 restarts, or 250 ms, it failed every READ of the file at each poll,
and the kernel repeats a failed READ only once.

## Fix

The invalidation has steps of about 4 MiB, and a new thread continues at the blocked step. The limits on threads and time are deleted, because [the leader now waits](../invalidation-time.md) for a long invalidation.
A READ that cannot be omitted, because the daemon is past its lease check, is failed only if it overlaps the blocked step in 32 polls. Before, one poll that met a running daemon there sufficed.

The first version also stopped failing read-aheads, which [blocked the invalidation](read-ahead-blocks-lease-end-invalidation.md).

## Cost

A daemon that stops between a lease check and its reply delays the invalidation by 32 ms.

## Tests

`test_late_renewal_ends_none_of_many_processes_that_read_a_mapping` fails with the previous version on 4 cores. `CacheInvalidatorTest.ReadsThatAwaitALeaseCheckAreNeverFailed` is the deterministic one.
`OwnerThatHasNotRunForTheMarginOmitsAReadBeforeFailingIt` asserted the failure for lateness, and is replaced by it and by `ReadPastItsLeaseCheckIsFailedOnceItHasBlockedSeveralPolls`.
