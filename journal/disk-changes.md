# Changing the disks of a running cluster

## Problem

The disk list was the static `Config::block_servers`: a disk id was a position in a file that every host has a copy
of, and versioned blocks are placed by a fixed function of that list. An administrator must add, replace and remove
disks under load, and will not update 700 copies of the file at the same moment.

The options were compared by reasoning. Only the chosen one was built, so there are no comparative numbers.

## Where the list lives

| Option | Verdict |
|---|---|
| Edit the file everywhere and reload on a signal | Rejected. Two versions of the file are in use at once, and nothing orders them. Deleting an entry renumbers the later disks. |
| A table in the cluster record, and versioned blocks move when it changes | Rejected for now. It needs joint quorums for every replica set, the record's own included, and has to be combined with boot numbers and tombstone generations. |
| A table in the cluster record, with a fixed set of metadata disks | Chosen. The placement function, the quorums and their model stay as they are. Capacity for file data is what grows. |

The cost: metadata capacity is fixed at format, and a metadata disk can be replaced but not removed. Handing its
slot to a data-only disk was rejected, because that disk may be in another failure group, which changes placement.
Removing the data-only disk and using it for `disk replace` gives the same result where it is valid.

## Changing an address

The first idea was one commit with the new address, and to refuse the old process its lease. That covers data but
not the election. Votes need no lease, so with replicas A, B and C, the leader could hold the votes of old A and B
while a challenger collects new A and C.

So the change has two commits. The first clears the address. The leader then waits for the longer of the disk
lease and its own lease, and commits the new address. Votes that support a term are collected only at the addresses
in that term's record. A new leader that finds a cleared address waits again. Versioned blocks need nothing more:
to the boot number protocol, an old process that still runs is a disk that was rolled back.

Because an address can be reused by another disk, each request to a block server names its disk. Otherwise a node
with an old view would write the sectors of one disk into another.

With the record as the authority, editing the addresses of a stopped cluster, which used to work, would leave no
reachable voter. Storing only the changed addresses would keep that working, but then an edited file on one manager
brings back the two voters. `address_generation` makes the administrator's claim that everything is stopped explicit.

## Draining

Repair already moved the shards of a dead disk, by rebuilding them from the other shards. That cannot drain a disk
with `fault_tolerance = 0`, or while `f` other disks are down. A move now copies the source sectors first, and
repair verifies the copy and rebuilds what is invalid.

The last step, from draining to removed, rests on an observation of the space manager that reaches the leader through
the command. The observation carries its epoch and counts only if the table has not changed since; otherwise the
disk could have been made active, written and set to draining again in between.

## Token shards after a rolling restart

Shards move only when their server is expelled, each to the manager with the fewest. By that rule, three restarts in
order end with 8, 8 and 0 of the 16 shards.

Moving a shard away from a live server is safe for the clients, which ignore the old server once they have answered
the new one. But a shard could then return to an incarnation that has served it before, and token messages carry no
shard epoch: delayed claims, requests and grants of the first assignment would be taken for those of the second. It
needs an epoch in every message, and a way to drop the queues and locks of one shard. That is a change of the token
protocol for at most a factor of 1.5 in the load of the busiest of three managers, so it was not made.
