# `stat` could miss a remote truncation at the start of a local one

## Symptom

A review, model-labelled, found this by reading. It has not been reproduced on a mount.

## Cause

During a truncation, some kernels return their cached size from `stat` instead of that of the reply. The daemon waited for a truncation whose SETATTR it had read, but the kernel enters that state earlier.
For a node id without a reader, the daemon raised the cached size before the reply, and did not lower it.

## Fix

It lowers that size too. If a truncation has begun, the kernel drops the agent's replies until the SETATTR has arrived, and the existing wait applies.

The GETXATTR for `security.capability` was proposed as an earlier signal of a truncation. It was not used, because the kernel omits it after a write (`S_NOSEC`).

## Cost

The first `stat` of such an id after a remote truncation runs the agent once.

## Test

`KernelCacheTest.LowersSizeOfAClosedFileBeforeAStatReply`
