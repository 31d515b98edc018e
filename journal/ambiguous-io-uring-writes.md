# One rule for ambiguous io_uring writes

## Problem

A WRITE does not show `RWF_APPEND` or `RWF_NOAPPEND`, and an append arrives with the kernel's cached size as its offset. After another node has changed the size, a WRITE at that offset
has two meanings. The daemon looked for the entry in the submission queue, and guessed if it found none, or several that disagreed. It appended for `O_APPEND`, and otherwise stored the data if the range was a hole.

Each fix had narrowed one guess and added a mechanism: the counters of the queues, an inspection of every writer at a remote truncation, and pins across the requests of a large call.
Each had left a residue. `d6fd493` listed two rows of lost data, three of wrong results and five of spurious errors for io_uring.

## Options

| Option | Result |
|---|---|
| Read no queue. Refuse io_uring on kernels with the offset defect, and every write at an outdated size. | No residue. A model-labelled prototype gave EAGAIN 825 times for 400 appends of four nodes, and 54 times for 400 interleaved writes. io_uring would hardly work before Linux 6.13. Rejected. |
| Keep guessing, and narrow further | The last two fixes each caused a regression: see [the unused queue](bugs/unused-queue-lets-append-into-hole.md). |
| Store the write only if the request determines its offset, or if a queue entry matches and none disagrees | Chosen, in `e610a4b6`. [The manual](../docs/internals/calls.md#the-offset-of-a-write) has the rule. |

At the end of the file both meanings agree, so a single writer is never refused. That test is made under the write token. Before the token, a truncation could come between the test and the write, and an append would land beyond the end.

We first compared only 4 KiB if a single entry was in question. A finished entry with the same header then explained another write, so all bytes are compared now.

## Cost

Four nodes each made 128 writes of 4 KiB to one new file, through a queue of 16 entries. The table counts EINTR among the 512 writes, in one run each. `d6fd493` refused none.

| Workload | 16 writes pending | 32 pending, so half of the entries are replaced |
|---|---|---|
| Interleaved, `O_WRONLY` | 0 | 3 |
| Interleaved, `O_RDWR` | 0 | 43 |
| One `O_APPEND` log | 0 | 174 |

So a program that overruns its queue and shares a growing file with another node must now repeat writes. The last row is the price of obeying `RWF_NOAPPEND`. To append such a write again is one condition in `find_append_flag`.
A kernel without that flag need not pay it, so the mount probes for the flag.

fio was refused nowhere. Four nodes wrote interleaved records of 4 KiB and 3 MiB to one growing file with a depth of 8 and requests of 1 MiB, and each job was verified through another node.
That covered io_uring with and without `O_DIRECT`, SQPOLL, registered files and buffers, vectors, and libaio.

## Kernels that hide the queue

Where `process_vm_readv` cannot read a queue, no entry ever matches. By the last column above, the rule would fail ordinary checkpoints and logs on Debian 11, Ubuntu 24.04 and RHEL 9.4. So the earlier guess stays on those kernels, with its losses.
The tests imitate them with `mprotect`. None of those kernels was run.

From Linux 5.12 on, the daemon now [maps such a queue itself](bugs/hidden-io-uring-queue.md).

## Short reads with the offset defect

A request that equals the continuation of a short read is refused, and used up the record of that read unless the queue showed further waiting entries. With replaced entries the true continuation was then served, and returned earlier bytes beyond the end.
Now the record stays if no entry explains the request. It expires 5 s after the last such request, or after 33 of them.

On Linux 6.12 in QEMU, `d6fd493` returns `firstfirst` from the file `first` in `test_overlapping_reads_without_entries_end_at_the_end_of_the_file`, and the new code passes.
Our first test replaced linked entries, and never showed wrong bytes on the old code, presumably because each continuation preceded the next entry. So the test submits the entries together, and hides their queue beside a readable one.

We considered refusing every read whose entry is missing, which needs no record. That would refuse all `O_DIRECT` reads on the kernels that hide the queue.
Keeping the record on those kernels too would refuse a program that reads a file twice. So `ContinuationTracker` stays.

## Large calls on local file systems

The pins kept other calls from coming between the requests of one entry, for up to 2 s. They could time out, and formed a cycle with page reads: see [torn calls](bugs/torn-ring-calls.md).
So we tested whether a local disk gives that atomicity. Two threads each submitted one entry for the same 64 MiB of an existing file, on Linux 7.3, 20 times for each cell. XFS was on a loop device.

| File system | The file has parts of two concurrent writes | A read has parts of the old and the new data |
|---|---|---|
| ext4 | 0 | 17 |
| ext4, `O_DIRECT` | 7 | 20 |
| XFS | 0 | 0 |
| XFS, `O_DIRECT` | 10 | 8 |

Both interleave such calls with `O_DIRECT`, and ext4 also tears buffered reads. So the pins are deleted, with `FileSystem::write_part` and `pin_for_reading`.
Two buffered writes did not mix on either file system, and can on GyreFS: that remains a difference. With requests of 1 MiB, 178 of 259 remote reads now showed parts of two 4 MiB writes. System calls and libaio stay atomic at any size.

## What remains

A finished entry cannot be told from a pending one. If a write's own entry is replaced, and a finished entry has the same file, offset and data and the opposite flag, the write gets that flag.
`test_known_issues_io_uring.py` has an expected failure for each direction, and for the kernels that hide the queue.
