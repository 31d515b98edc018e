# A lock downgrade that failed with EINTR had taken effect

Found by an independent test of the lock fixes, model-labelled.

## Symptom

A signal interrupted `F_SETLKW` from a write lock to a read lock while the token server was paused for 2.6 s. The call gave EINTR, yet another node then got a read lock.

## Cause

The release is sent at once and cannot be withdrawn. The daemon answered every interrupted request with EINTR after 2 s. Earlier versions gave EIO, which promises nothing.

## Fix

A read lock request that overlaps a write lock of its owner waits for its result after a signal, and fails with EIO at the operation timeout. Exempting only a request that
needs no grant would not do: one that also covers unlocked bytes sends the same release after its grant. While it waits for that grant, it is still interruptible.

## Cost

During an outage, such a caller handles its signal up to 60 s late, as in any other call.

## Test

`test_signal_does_not_interrupt_a_downgrade` in `tests/system/test_lock_interruption.py`.
