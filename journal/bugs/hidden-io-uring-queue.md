# io_uring writes were misplaced where the kernel hides the queue

A known issue of release 0.5.0. `process_vm_readv` fails on a queue in most kernels before Linux 6.10, so the daemon [guessed](../ambiguous-io-uring-writes.md#kernels-that-hide-the-queue) the flags of a write.
After another node had changed the size, `RWF_APPEND` was stored in a hole, and `RWF_NOAPPEND` was appended.

## Fix

`RingReader` finds the ring's descriptor by the inode number of its mapping, copies it with `pidfd_getfd`, and maps the queue. Those kernels then follow the rule of the recent ones.
The caller chooses the size of its mapping, so the daemon copies with `process_vm_writev`, which gives EFAULT where `memcpy` would get a signal.

**Cost,** only for a hidden queue: one `statx` for each descriptor up to the ring's, and two mappings, in each inspection. It was not measured. Those kernels now also give EINTR for a replaced entry at an outdated size.

`test_flags_are_obeyed_if_the_queue_is_readable_only_through_its_descriptor` fails for both flags with the binary of `0cf21e9c`. It imitates such a kernel with `mprotect`.
No kernel that really hides the queue was run: Debian's 6.1.197 has the change of 6.10. The earlier tests of the guess now also close the ring's descriptor.

## The first submission of a ring

We expected the mapping to end the wrong bytes of overlapping reads too. On 6.1.197 in QEMU, a read still returned 10 bytes of a file of 5, and it did so with a readable queue and the earlier binary as well.

The daemon counts the entries that may equal a continuation only while the head and the tail of the queue differ. That kernel pads the head to 64 bytes, so the word that the daemon took for the tail is always 0.
That errs on the safe side, except during the first submission, when the head is 0 too. The padded tail now counts as well.

`test_first_overlapping_reads_of_a_ring_end_at_the_end_of_the_file` fails on that kernel without the change, and passes with it. It cannot fail on a kernel without the offset defect.

## What remains

| Case | Why |
|---|---|
| Before Linux 5.12 | All rings have one inode, and the workers belong to no process. |
| The process has registered the ring and closed its descriptor | Nothing can be copied. `test_append_with_an_unreadable_queue_is_not_stored_in_a_hole` shows it. |
| A replaced entry beside a finished one with the same data and the opposite flag | The request, the queues and the caller's buffers are the same for both flags. Only the kernel's own copy of the entry differs, which needs BPF. |
| The position after an append, with the offset defect | The kernel sets it after the reply, which has only a count. |
