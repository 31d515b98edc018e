# A plain write or `ftruncate` of an untraceable caller gets EINTR (partly fixed)

**Found by** an independent test of MPI programs, model-labelled, with daemons in their own PID namespace and no fault. Three ranks write disjoint records between barriers, and one overwrites a record of the previous step.
65 of 936 writes got EINTR, and OMPIO lost them with `MPI_SUCCESS`. `caab361` lost 65 of 1,098. `MPI_File_set_size` failed in 2 of 2 runs, from the
[refusal of an ambiguous `ftruncate`](truncation-outside-pid-namespace.md), which `caab361` lacks. Our first reproduction had only equal headers, and so missed the loss.

**Cause:** a write at a recent cached size equals one with `RWF_APPEND`, so it may not replace another node's data. The locked size excludes older sizes. But `wait_for_locked_size` did not raise it
if the node had a request for the file, which may wait for the announcement.

**Fix:** the agent now takes the inode lock in the background in that case. The caller's next call can precede the agent. So each WRITE, which holds that lock, also records the sizes from its own end to the
current lower bound as `exceeded_sizes`. No later call can read one of them as the cached size. The end itself remains a possible append offset, because the same call may continue there.

| Attempt or option | Result |
|---|---|
| Exclude the end of the WRITE too | Built. The second request of an append of 64 small buffers overwrote a confirmed remote record. A request does not show that it is full. |
| The announcement waits for the agent | By reading, a deadlock: two extending writes hold their inode locks, and wait for each other's announcement. |
| Accept a write whose bytes equal the stored ones | Not built. It would drop an append of an equal record. |

**Cost:** agent commands during concurrent extensions of a file with an untraceable writer, one at a time. Their effect on throughput was not measured.

**Tests:** the overwrite and the `ftruncate` of `test_concurrent_extensions.py` fail without the fix, and its third test fails with the first attempt above.
In 12 runs of the tester's MPI program, no `MPI_File_set_size` failed, and 1 of 8,136 writes was lost. The scripts of the earlier appends that overwrote data still pass.

## The end of a write that cannot fill a request

A request does not show that it is full, but its size can show that it is not. A call has at most 1,024 buffers, so with the default of 32 MiB a request below 24 MiB is the last of its call.
The reply to such a WRITE now raises the locked size to the lower bound of the cached size, which also rules out its end. So does [a pending overwrite](background-raise-blocks-disjoint-writes.md).
There is no cost. `test_overwrite_at_the_end_of_a_write_that_cannot_fill_a_request_succeeds` fails without this. The MPI program was not run again.

## Open

- A call can still precede the agent: an overwrite exactly at the end of the node's last write if that may have filled a request (from 256 bytes on before Linux 6.13), or any call if the pending request was no WRITE. `ftruncate` under `flock` failed 1 of 663 times, against 2 of 352.
  Delaying the next call until the agent has the lock is not possible, since the kernel takes that lock before the request.
  Withholding the previous reply until the agent waits was rejected by reasoning: a new reader may take a free `rw_semaphore` before a queued writer. See `test_untraceable_overwrite_at_the_end_of_the_last_write_succeeds`.
- For a call that is concurrent with the extension, no fix is possible. The requests equal those of an append and of the kernel's own truncation, which would destroy confirmed records.
  Two untraceable `pwrite` calls of 6 bytes at offset 0 of an empty file send the same requests as two with `RWF_APPEND`. The first pair must leave 6 bytes, and the second 12, so either result would be a guess.
  Ordering the second write before the first, so that it has no effect, loses a record of the second pair. A reply with the count 0 is no repetition either, and hides the loss from more programs.
  See `test_concurrent_untraceable_writes_of_one_header_succeed` and `test_ftruncate_outside_the_pid_namespace_succeeds_during_remote_appends`.
