# Projects and quotas

One user's `dd` could fill the cluster and stop a forecast, and only `du` could say who had done it. The goals were no excess over a hard limit with 700 writers and crashes, no
central call for each write, usage that needs no scan after a crash, and no cost without a limit. [The mechanism](../docs/internals/quotas.md) has the result.

## Where usage is counted

| Option | Why not, or result |
|---|---|
| Sums in every ancestor directory, propagated lazily (CephFS) | Writers overshoot, and each write changes the root. |
| Counters at the leader, from the consumed shares (GPFS) | The shares of a dead node are in doubt until a scan. |
| A call from the metanode to the leader for each transaction | A second commit, and the two are not atomic. |
| **The difference in the metanode's own log record** | No message or commit. A record grows by about 10 bytes for each account. |

The first design added a dead member's totals to the catalog before `kRecovered`. That puts a catalog commit and a checkpoint before the release of every dead node's tokens. They are
needed only before the logs are deleted, so the retirement follows `kRecovered`. The price is one more read of the ring, and that a poll waits a little longer.

## Credit

The first design released settled credit one poll later, polled every second while any credit was outstanding, and had a separate procedure for a new leader. All three are one rule here:
a poll collects the *held* credit as an absolute number, and then the totals. The leader keeps nothing for a member, so a lost reply, a duplicate and a failover need no case. The one
remaining race, a grant that is in flight during a poll, is closed by a poll number in the grant. A bound stays valid without polls, so far from a limit there is one every 30 s, for the gauges.

| Dropped from the first design | Reason |
|---|---|
| A copy of the limits on every node, with a version in the view | An account without limits gets unlimited credit, and a new limit recalls it. The view has one flag. |
| Shares of 2 s of the node's rate, and requests ahead of need | An idle share costs only a recall, so a share is the remainder divided by twice the members. A large limit then takes one request for each node. |
| The holders as the divisor | The first of 700 nodes would get half, and the last 1/70,000. |
| `OwnerNotice` for the accounts of open files | The attributes that are cached for the set-id check have them, and `chown` revokes that token. |
| Tracking which flush settles which credit | A recall flushes everything on the nodes that have spent credit of that account. |

Two gaps in the first design were found by reading. An overwrite at the limit took no credit, so a truncation between its check and its write let another node have the same bytes; hence the overdraft.
And `chgrp` let any user exceed a group's limit; it now takes credit.

## Results

| Case | Result |
|---|---|
| `simulate --quota-nodes 700`: a limit of 8,400 writes, while 70 nodes and the leader crash | 8,399 writes returned, and the usage ended within one write below the limit. 9 polls, and 5,936 requests for credit, because each node's share was below one write. |
| `gyrefs bench forecast` on 8 mounts, 860 MB in a project with a limit of 1 TiB | 9 requests for credit |
| The same with a limit of 900 MiB, which it fills to 92% | 58 requests |

The first version did not enforce the first limit for some milliseconds, which 4 of 30 simulation seeds and 7 unit tests showed. The commit of `has_quotas` returns before the leader's own member has
that view, so the poll made the nodes wait for an older epoch.

Seed 9516 of `--quotas --delays` reported EIO on a node that was not expelled, although it had been. The expulsion had cancelled the call before its start, so the check compared two unset incarnations.

The larger records changed the timing of `OverwritesUseTheCapacityOfAPartitionedBlockServer`, an expected failure that named the message of its ENOSPC. Of the seeds 1 to 8, six run out of data sectors after
31% of the file, and two out of metadata space after 76% and 89%. The test now expects ENOSPC from either.

## Turning a tree into a project

A walk that lets renames proceed misses a subtree that moves from its unvisited to its visited part.

| Option | Why not, or result |
|---|---|
| Only empty directories | Existing data would have to be copied. |
| Hold the global rename token | Every move of a directory in the file system would wait, and time out on a large tree. Files move without that token. |
| Repeat the walk until it finds nothing | A steady renamer can hide a directory from every walk. |
| A rename assigns what it moves, and a counter of pending directories ends the scan | No call fails, but a poll is not one instant, and it needs a stored work list. |
| **Refuse such a move with EXDEV** | `mv` copies. It is the rule of the boundary itself, so it needs no further state. |

A rename within one directory must keep working. It can take the cookie of the name that it replaces, which is behind the scan, so it gets a new one.

The commands go through the mount, and not through a temporary member as fsck does, because users have paths and no cluster key.

## Room for snapshots

The catalog keeps keys with unknown prefixes, so registrations of inodes can be added beside the limits. They must not be loaded whole, as `Catalog::open` does now. `Inode.project` is the scope of a
snapshot, and `is_project_pending` of the project's directory says that its scan has not ended. `get_charge` counts the live block map only, so preserved entries will count nowhere.
