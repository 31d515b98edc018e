# SIGBUS and EIO when a file is truncated and grows

## Symptom

The documents listed it as a limit, and an independent check of histories, model-labelled, reproduced it in 3 of 3 runs. A process maps 100 bytes that always exist, while other
nodes truncate the file to 100 bytes and extend it. It gets SIGBUS, and `sendfile` gets EIO.

## Cause

The thread that lowers the kernel's size then waits for the lock of the last page, and zeroes its rest (`truncate_pagecache`). A READ holds that lock. If the file had grown meanwhile, the daemon
raised the size, and the READ could only fail. The kernel sends it once more, but the reader nearly always gets the lock again before the truncating thread does.

## Fix

A raise now waits until that thread has finished, so the extension has not returned yet. A page fault meanwhile gets the page up to the truncated size. That can show the first part of a write that
spans this size, which a mapping can always see. A READ within a system call fails with EINTR instead, as does one that waits for a deferred correction. `sendfile` and `splice` then succeed when they are repeated.

Deaths by SIGBUS in 6 s, with two readers that are restarted, at a load of 50 to 65 on 32 cores:

| Writers | Before | After |
|---|---|---|
| One remote node truncates and writes | 16 in 463 truncations | 0 in 286 |
| A second remote node writes too | 66 in 260 | 0 in 203 |
| The reader's node writes too | 64 in 276 | 0 in 204 |
| The reader's node truncates | 65 in 121 | 0 in 124 |

The first version took the upper bound of the cached size for the truncated size. A late notification raises that bound, and the READ then waited for the correction that waited for it: 5 timeouts of 2 s in
52 truncations. We first blamed the token of the next truncation, but `gyrefs waiters` showed no remote wait of the READ. The bounds are now confirmed by the agent.

## Cost

After a truncation within a page, the first extension waits for one inspection of the truncating thread, if the node has ever filled a page of that file. The table shows up to 40% fewer truncations in the race.

## Left

A run of 25 s still had one SIGBUS in 756 truncations, after the raise had waited for its 2 s. We infer this cycle: the next truncation and extension arrive in one announcement, which waits for the raise, and the READ waits for the
publication of its size in that generation.

We later built a page fault that publishes no size while the raise is held. With readers on two nodes, 2 of 55 truncations had reached the timeout before. With the change, none of 242 did, in four
arrangements of readers and writers. But a reader still died in one of six runs of 200 truncations, so that cycle is not the only cause. By reading, the hold also ends early if `confirm_cached_size` fails
or the generation changes. We did not trace that. The change was not merged, because it lets a page be cached before the other watchers have its size, and does not end the bug.
The test now has two reading nodes and counts 200 truncations, because its run of 4 s passed under load. [A narrower change](sigbus-behind-announcement.md) ended that cycle later.

An access to a mapping within a system call still gets EFAULT. SIGBUS also remains if the daemon cannot trace the reader or the truncating thread, and while a local truncation, `fallocate` or copy defers the correction.

## Tests

`KernelCacheTest.KeepsTruncatedSizeForPageFaultThatBlocksTheTruncation`. `test_truncation_reply.py`, the differential test and the audit no longer accept EIO from `sendfile` or `splice`.
`test_mapping_outlasts_truncation_and_growth` of `test_known_issues_cache.py` shows the remainder.
