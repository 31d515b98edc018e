# `stat` returned an outdated size during a local truncation

**Found by** an independent test of histories, model-labelled, without a fault: 130 of 3,000 calls. `caab361` has the bug too. A thread is in `ftruncate` on a node without a reader of the file.
Another node changes the size, and `stat` on the first then returns the size from before both calls.

**Cause:** the GETATTR reply was right, but Linux 7.3 returned its cached size, which the daemon kept current only for readers. We infer that from the results, and have not found the kernel's code for it.

**Fix:** before the reply, the daemon raises the cached size if the file is open or has a pending SETATTR. Only the reply to the truncation can lower it, so the GETATTR waits for that reply if the size is too high,
and until its thread has applied it. That reply in turn waits for a raise in progress, which could otherwise undo it.

| Option, judged by reading | Why not |
|---|---|
| Each GETATTR waits for a pending truncation | A stalled truncation would block every `stat`, and one can start just after the reply. |
| Raise the size of closed files too | `ls -l` would send a notification for each file that has grown. |

The [`fstat` through `/proc`](append-cut-after-remote-truncation.md#without-cap_dac_read_search) could now wait for a local truncation, which waits for the other node. So a pending SETATTR ends the wait for it.

**Cost:** one notification for the first `stat` of a write-only file after a remote extension. Beside two nodes that append and truncate continuously, a `stat` loop made 12 to 51% fewer calls, in single runs on a loaded machine.

**Test:** both cases of `test_stat_sees_a_remote_size_change_during_a_local_truncation` fail in 20 of 20 runs without the fix. The tester's script passes, and so do its histories of 63 files, where 15 of 78 had failed.

**Suspected:** the daemon does not know of a truncation before its request, so a closed file, or a size that no agent can lower, is not covered in that interval. The end of a thread without an id cannot be observed.
With `truncate` on a closed file, 35 of 6,000 calls were wrong before the fix, and none after it.
A later stress test of 30 s for each of the three suspected cases, with a delayed truncating process in the first and last, gave no wrong size.

## Closed files

The daemon now raises the size of a closed file too, the second option above. A local `truncate` can start after the reply to a GETATTR and before its thread applies it.

We could not reproduce that race on `d6fd493`. None of 5,377 `fstat` calls on an `O_PATH` descriptor was wrong, with the calling process, the truncating process or both delayed on a busy processor.
So the change rests on reading, and its test, `RaisesSizeOfAClosedFileBeforeAStatReplyOnlyAfterGrowth`, uses the model of the kernel.

The cost was smaller than expected, because a new node id starts with its exact size. Only the first `stat` of a cached file that has grown sends a notification.
Over 300 such files, it took a median of 1,406 µs (951 to 1,549) against 1,174 µs (514 to 1,324), in nine runs each at a load of 70 on 32 cores.

A remote truncation to a lower size in that interval is still not covered.
