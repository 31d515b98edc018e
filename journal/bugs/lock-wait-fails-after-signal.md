# A lock wait failed with EIO after a signal

Inferred by an independent client test and reproduced by a later tester, model-labelled.

## Symptom

A blocking `flock` got a signal with `SA_RESTART`, or SIGSTOP and SIGCONT, during a manager failover. It failed with EIO, although lock calls must wait.

## Cause

The answer to an interrupted request needs a lease, like every answer. Without one, the daemon gave up after 2 s, so that the caller could be killed. It chose EIO because the
lock might have been granted, and the kernel restarts only EINTR.

## Fix

The request fails with EINTR. The adapter records the locks of which it has told each owner, and releases what a failed request may have added to them. That also removes the lock
of a call that fails with EIO after its grant, which used to stay until the close. It does not do so while another thread of the same owner has a request in progress.

## Cost

None that was measured.

## Test

`tests/system/test_lock_interruption.py`
