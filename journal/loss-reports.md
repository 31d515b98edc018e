# Reports of lost data and lost metadata

## Problem

Two sectors of a 2+1 row were zeroed. After a scrub, `status` was critical. After a restart of the leader it was healthy,
and the file still gave `EIO`: the lost ranges were a map in the leader's memory. Separately, a clean fsck ended the report
`metadata may be lost`.

Reading the code for other reports of this kind found three more faults:

- A loss ended when a disk with one of the invalid sectors went down, because the remaining ones no longer proved it.
- A reader's report waited in the leader's memory, after the reader had been told that it was accepted.
- `gyrefs scrub` printed the maximum of the lost bytes over its steps. With a durable loss, a scrub that found the data readable
  again would have failed.

## Lost data

None of the options was measured. They add no work while nothing is lost.

| Option | Consequence |
|---|---|
| A new leader scrubs everything | Hours, with a healthy status meanwhile |
| A flag in the region's record, and a new leader verifies those regions | The byte count is unknown after each change, and a partial deletion cannot reduce it |
| Ranges in the region's record | Alternating rows make the record unbounded |
| **One table entry for each lost range** | The same encoding as the live ranges, and freed in the same transaction |

A row is lost with more than `m` invalid sectors, and recovered with `k` valid ones. In between, it keeps its state. A durable
report could outlive its cause, so the leader verifies the lost rows at its start and after each change of a disk.

The count includes the valid data sectors of a lost row, which are still readable. Counting only the invalid ones was rejected:
after an overwrite of exactly those, the status would be healthy for a row that has no redundancy and cannot be repaired.

A reader's report could have been stored too, at the cost of a commit for each. The leader instead replies after the repair,
and the reader's existing retry carries the report to the next leader. A report is still lost if the reader dies before a
leader has processed it. The next read or scrub then finds the damage.

The other contents of `status` are derived from the cluster record, the region table or the block servers, or describe the
present, like a lease. `rebuilt` is a counter of the leader's process, and is documented as such.

## Lost metadata

The loss count of a replica set was already durable and replicated. What could prove that nothing was lost?

- fsck shows consistency. An older state is consistent, and so is an empty file system.
- A surviving replica may have missed any write that the `f + 1` others acknowledged.
- A digest or counter of the whole file system would be stored in the same replicas, or cost every commit a write elsewhere.

So there is no proof, and only `gyrefs acknowledge-metadata-loss` ends the report. It is a command of its own and no option of
fsck, because the administrator inspects the files on a mounted file system, which fsck refuses. A clean fsck still exits
with 0, and prints a warning.
