# A truncation under a snapshot waited for its own reservation

**Found by** simulator seed 5200029 of `--fill-and-delete`, the only failure of 300. Two calls waited for 60 s, and no process logged anything.

## Diagnosis

The first suspect, a flush that waits for the space of its versions, was wrong: `write_batch_space_wait_count` was 0, and no area was overfull.
A debugger stopped the unchanged program at the violation, searched its heap for the resume addresses of coroutines, and followed the `caller` of each promise.
Both calls were in `GrowthReservation::extend_reservation`: a truncation, and a `chown` behind it.

## Cause

A truncation reserves an estimate of its versions. That gives ENOSPC only if it leaves less than one unit below the limit. The commit then found the area congested, and asked for a second
reservation, for the versions of its first step. That one fitted beside the permanent bytes, so the refusal counted as temporary. But it did not fit beside the first, which only the same call could release.
Every other call that needed this level waited too, until the truncation timed out.

## Fix

The estimate is the initial content of the call's `GrowthReservation`. The commit needs no second one, and an extension releases the old reservation before it waits.

A time limit on refusals was rejected: it would give a false ENOSPC while the reservations of a dead node wait for its recovery.

**Cost:** none.

**Test:** `FullFileSystemTest.TruncationWhoseVersionsBarelyFitDoesNotWaitForItsOwnReservation` times out without the guard `single_truncation_reservation`.
The seed passes with this fix alone, and fails without the guard. Later changes moved its schedule, so it is no test.

## The other calls with two reservations

By reading, a write, a hole punch, `setxattr` and a change of a directory also wait for a second reservation while they hold one. Their first is at most a few KiB, or at a level three units lower, so no single call can block itself.
Many such calls with large versions might block each other. A trial with 100 concurrent hole punches whose versions barely fit did not show that: the first one succeeded.
