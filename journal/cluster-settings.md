# Settings that the cluster holds, and disk format 2

## Problem

Every process trusted its own copy of the configuration file. Only a block server compared some values with its disk.

- A node whose file lacked one `[[block_server]]` computed other replica sets. It mounted, and 12 of its 20 synced files were
  gone after a restart.
- A manager with a lease of 2 s, in a cluster of 20 s, took over and expelled a cut-off node that still had its lease. That
  node read old data for 11 s.

Format 1 stores no `lease_duration`, so the upgrade must also find the value without trusting whichever process starts first.
The options were compared by reasoning, and only the chosen ones were built.

## Where a difference is stopped

| Option | Verdict |
|---|---|
| The leader checks each join | Rejected. A misconfigured manager campaigns without a join, and block servers catch up from each other without the leader. |
| Processes take the values from the cluster, and ignore their file | Rejected. The layout is needed to find the cluster record, and the vote duration to elect its writer. An edit would also be ignored silently. |
| A digest in each connection, checked by every server | Chosen. It covers every request, also those of a process that was paused or cut off during a change. |

The values themselves are not in the handshake: 2,048 disks need 400 KB, and its frames have 4 KiB. One request is exempt
from the check, and returns them for the error message.

## Which side is wrong

A digest only shows that two processes differ. If each exited on a difference, one bad file would stop the cluster.

| Authority | Verdict |
|---|---|
| The leader | Accepted where there is one, but a start or a migration has none. |
| A majority of the cluster record's replicas | Rejected. The asking process computes them from its own file. With `fault_tolerance = 0` by mistake, a wiped disk is its own majority and starts an empty cluster. |
| A majority of the block servers | Rejected. One host with one bad file may have most disks, and its outage would block a migration. |
| A majority of the failure groups | Chosen. It exists within the fault tolerance, and one host is never enough. |

A cluster with one block server is the exception, so acceptance also needs a second process, such as a manager.

## Changing the lease

| Option | Verdict |
|---|---|
| No marker: the value changes once most block servers run with it | Rejected. A block server that starts alone could not tell a mistake from the start of a change, so it could not be refused. |
| A generation number | Rejected. It says nothing about the old value, which the wait below needs on a format 1 cluster. |
| A command on the running cluster | Rejected for now. Votes, their uncertainty after a restart, and three kinds of lease would each need two durations at once. |
| `previous_lease_duration`, with all processes stopped | Chosen. A release that lowers the default can give this key the old default, and then needs no step. |

"All stopped" cannot be verified, so safety does not rest on it. The first design let each block server wait out the old value
on its own disk. A rolled-back disk may not know that value, and the cluster record does, so the wait is in the
election. It is 14.2 s after a lease of 10 s if a node was still a member. Without it, all 10 seeds of `LeaseChangeTest` find
an expelled node with a lease.

## Keys that needed thought

- `address_generation` looked like a tuning key, but a higher one in one manager's file replaces every address without the wait
  of `gyrefs disk replace`. It is in the digest, and not on the disks, so the documented procedure is unchanged.
- The manager list is not in the digest, so that it can change in a rolling restart. But a manager that nobody else lists
  can win the election and then hears from nobody, so the others must list a manager's own entry. Its own reply must not
  count as the leader's acceptance.
- `log_size` sets the size of log blocks, but only the writer uses it. A test replays a log under another value.

## Migration

Only the superblock changes. `MigrationTest` cuts the power twice in each of 300 migrations, two thirds of which start with one
corrupt copy. Four clusters of the previous release were killed with unreplayed logs and migrated by hand:

| Cluster | Kills during the migration | Result |
|---|---|---|
| 6 disks, 90% full, 419 files | 12, which left mixed versions | All files intact, fsck clean |
| 3 disks and an added data-only one, lease of 3 s, 145 files | 12, which left mixed versions | The same |
| 1 disk, no fault tolerance, 63 files | 12 | The same |
| 6 disks, lease lowered to 2 s in the same start, 177 files | 0 | The same, after the wait of 14.2 s |

The previous release refused the first three with "newer format version 2", and changed no byte. It refused the fourth
earlier, for the unknown key.

## Left open

- A process that keeps running through a change of the lease is isolated and logs why, but does not exit.
- A zeroed data-only disk is formatted before the leader compares its entry. After a wrong `disk_size` it must be zeroed again.
