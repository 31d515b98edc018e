# The ranks of a mount waited for their ENOSPC in turn

**Found by** the [run on 253 machines](../dense-nodes-on-256-machines.md) of release 0.5.0, model-labelled: when 8,000 ranks filled the file system, writes waited for up to 52 s.

## How it showed

Each rank writes 128 to 384 KiB at a time to one shared file, until its first error. All processes ran on one saturated machine of 32 cores, with a round trip of 4 ms. The times are from the first ENOSPC to the last.

| Mounts with 32 ranks | Disks | Version | Time |
|---|---|---|---|
| 128 | 21 of 384 MiB | 0.5.0 | 32.6 s |
| 128 | 21 of 192 MiB | 0.5.0 | 13.9 and 13.8 s |
| 128 | 21 of 192 MiB | With the fix | 11.6 and 8.7 s |
| 16 | 8 of 64 MiB | Before the fix | 13.7 and 15.6 s |
| 16 | 8 of 64 MiB | With the fix | 6.1 s |

Two more runs with 128 mounts and 384 MiB, one without and one with the fix, did not end within 130 s. The leader kept losing its lease from the start, so later runs gave the managers, block servers and the delay line their own scheduling groups.

## Cause

The kernel sends the extending writes of a file one at a time. Each of them asked the leader for a reclamation of its own, which takes three or four rounds over all members, so the waits of a mount's ranks added up.
A temporary log of the leader showed 7 to 13 rounds a second, a constant balance, and the answer "full" to every request. No request was deferred, and the data mover was idle.

A round was slow because each member released every open region twice, and each release waits for a commit of the region table. The payload of each prepared write keeps a region open: 16 mounts had 474.

The first guess was that failed writes pass their partial allocations to each other. A simulation of 128 nodes with 32 concurrent writes each shows some of that, but ends 4.2 s after the first ENOSPC. It has no inode lock.

## Fix

- A preparation that gets ENOSPC is kept, and shows that its write was already waiting at that time. A reclamation that the node has requested later, and that has found the file system full, also answers that write, which then only makes its last attempt.
- A reclamation releases a region again only if that frees something.

| Rejected option | Reason |
|---|---|
| Reuse the answer "full" for a fixed time | A write that begins after another node's removal would get ENOSPC. |
| Take the start of the call from `CallTimer` | It is a guess, and can be too early. |

## Open

The target of 10 s for 128 mounts was missed in one of two runs. A rank whose prepared write has succeeded gets the inode lock again at once, ahead of the queue, so its next write is younger than every reclamation. It needs one of its own,
which took 0.2 to 0.4 s. Left to try: a second round that only completes the removals, without another flush.

## Cost and limits

A refused preparation holds its copy, within `write_prefetch_size`, until its write. Appends, writes below 128 KiB, and writes that get the inode lock before their inspection still need a reclamation each, and gain only from the shorter rounds.
The fix was not run on separate machines, where [slow disks](slow-disks-take-the-last-writes.md) probably add to the wait.

## Tests

`QueuedEnospcTest` in `fs_test`. Its three cases fail without the guards `shared_reclamation`, `shared_reclamation_order` and `unchanged_release`. No test in the repository covers the line of `WritePrefetcher` that keeps the preparation.
