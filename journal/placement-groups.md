# Moving metadata between disks

## Problem

Replica sets were a fixed function of the block servers that a cluster was formatted with. So added disks held no metadata, the first disks could
never be removed, and the metadata of a dead disk had one replica fewer until someone replaced it. With a replica down, tombstones are not purged either.
[disk-changes.md](disk-changes.md) had put this off, because it seemed to need joint quorums combined with boot numbers and tombstone generations.

## How a replica moves

Only the last option was built and model-checked; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Joint quorums in every client | Each write during a move needs two majorities, and catch-up, boot numbers and generations all need a second version. |
| A new set with its own id, filled from the sealed old one | Membership never changes, which is attractive. But it rewrites all `2f + 1` replicas to move one, the disks that stay need twice the space, and the set stops during the last copy. |
| Treat the target as a wiped replacement of the source | Nearly no new code. But the move itself uses up one fault, and it cannot work with `fault_tolerance = 0`. |
| The same, with a copy beforehand, and with the source standing in for the target's missing contents | Chosen. A switch is then the restart of a slot on an intact disk, which the existing protocol already covers. |

## What the model and its preparation found

`spec/group_moves.pml` has 692,782 states for one move with a restart or wipe, and 109,733 for two moves. Two moves with a restart did not finish in 100 s.

- The first design took the source's contents first, marked the target complete, and then caught up as usual. A source that is wiped after that
  forgets its retirement, catches up from peers that have not heard of the target, and acknowledges a write that the target misses (`NO_SOURCE_LAST`).
- A target that reports itself as empty lets a wiped peer finish its catch-up with "all replicas heard", although the source has the only other copy
  of a write. That is one fault, and loses data (`NO_INCOMING_STATE`).
- A wrong guess: that overlapping moves of two slots would lose a write. Without restarts the model finds no such run in 894,540 states, because each target
  must still register with a peer or retire its source. Moves stay serial all the same, since the votes need it, so that rule is not in the model.

## More groups

Three disks had one set, whose three replicas can never use a fourth disk.

| Option | Verdict |
|---|---|
| Many small groups from the start | Each costs a catch-up at every restart and a reservation on every node, and old clusters would need a conversion anyway. |
| New groups for new inodes only | No entry moves, but a full set stays full, and mounts that keep running never use the new ones. |
| Double the count, and split in place | Chosen. `hash % 2n` refines `hash % n`, and the two halves behave as if they had always been two sets with equal state. It copies no value. |

Splits are tested in the simulator, and are not in the model.

## The configuration file

The initial block servers are in the settings digest and in every superblock, and they give the default `fault_tolerance` and the groups of a disk that has
no table. Taking them out would have needed names in the superblock, a table on every disk before the first election, and a tolerance that no longer changes with
a fifth failure group. Instead the list stays as the cluster's identity: an added server has `added = true`, and a removed initial one keeps its entry with
`removed = true`. The cost is a dead entry in the file. `data_only = true` keeps its documented meaning, so upgraded clusters move no metadata until asked to.

## Results

Three disks of 256 MiB with three added ones end with 8 groups, 4 replicas on each disk, and twice the free inodes in `df -i`.

## Address changes in the simulator

The simulated administrator stops a block server to change its address. Once added disks held metadata, 26 of 600 seeds stalled, and the first answer
was to skip that change for all such disks. That left it untested. The stopped server counts toward `fault_tolerance`, which is 0 in some seeds, and is
used up by lost or damaged disks in others. The change is now skipped only in those two cases.
With that, 600 seeds of `simulate --change-disks` pass, without a change to the system.

## A list that looked like a leak

`CreatingAndDeletingObjectsLeaksNothingAndEndsIdle` began to find keys 2 s after their deletion, without a fault. A client has at most 8 MiB outstanding
on a server, and counts 4 KiB for each request, so the slowest replica misses some of 2,000 concurrent deletions. `list_keys` returns a superset.

| Batch | Limit | Rounds of 40 that listed deleted keys |
|---|---|---|
| 2,000 | 8 MiB | 9, including the last |
| 1,000 or 500 | 8 MiB | 0 |
| 2,000 | 64 MiB | 0 |

The test checks only the last round, so any change of timing can decide it. It now waits for one anti-entropy interval.
