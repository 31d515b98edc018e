# `sendfile` failed with ENOMEM beside large reads

Found by an independent client test, model-labelled.

## Symptom

Three processes read a file of 40 MiB with a count of 1 GiB, and another process of their user copied a file with `shutil.copyfile`, which calls `sendfile`. 100 of 204 copies failed with ENOMEM.

## Cause

`UserMemory::try_acquire` failed whenever a call of the user waited for memory. `begin_write` then dropped the payload, to copy it from the caller later. `sendfile`, `splice` and io_uring have no buffer for that copy.

## Fix

The payload of a WRITE can take a reserve, for which no call waits and which no read uses. Requests of up to 1 MiB have their own, so that a few large writes cannot fill it.
Both have 128 MiB, and the main capacity is 256 MiB smaller, so the bound stays at 2.5 GiB.

Keeping each payload until its call is identified would remove the bound, because a process can block its inspections.

## Open

The error remains if the main capacity is taken, and the user's other writes in progress also fill the reserve: 2,048 requests of 64 KiB, 128 of 1 MiB, or four of 32 MiB.

## Test

`test_sendfile_succeeds_beside_large_reads` gets ENOMEM with the program before the fix. `UserLimitsTest.WritePayloadsHaveBoundedReserves` covers the bounds.
`test_sendfile_waits_if_stalled_calls_hold_all_memory_of_its_user` is an expected failure for the open part.
