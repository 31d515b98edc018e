# A snapshot or quota command took effect after its failure

Found by an independent test of snapshots and quotas, model-labelled. The cases of `snapshot delete`, `quota set` and of a repeated command came from reading.

`snapshot create` failed with an I/O error while a node was paused, and `list` showed nothing. The snapshot then appeared, with a file that was created after that `list`.

## Cause

`call_leader_service` repeated a request without end, and the leader never learned that the call had failed. A repetition after a lost reply could also undo a later `quota set`, or create a deleted snapshot again.

## Fix

The leader asks the sender before each commit, as a metanode does for an expired request lease. `list` asks the leader, which answers after its admitted commits.

| Against a repetition | Verdict |
|---|---|
| After a confirmed attempt without a reply, only check whether the effect exists, and otherwise give EIO | Written first, and dropped. It needs nothing on disk, but a failover between the confirmation and the commit would fail a command that succeeds today. |
| Apply a limit only if the previous value is unchanged | Not built. A later command that restores that value is undone. |
| **Store the ids of the last commands** | Chosen: 256 for limits in the catalog's header, and 64 for deleted snapshots in the cluster record |

Both fields are optional, and release 0.5.0 ignores them, so the format version stays. A repetition that more commands have passed is still applied again.

With the fix, `list` at first failed at once with EIO. `CallTimer` assumed that its `getxattr` had waited for the kernel lock of the `setxattr` that had just timed out, and gave it a deadline in the past.
The earlier `list` had needed no message. `getxattr` takes no lock, and now has its own timeout.

## Cost

One round trip for each command and for each attempt of a creation, one for each page of `list`, and up to 2 KiB and 512 bytes in the two records.

## Tests

`LeaderCommandTest` fails without each of the guards `command_admission`, `snapshot_list_barrier`, `limit_request_id` and `deleted_snapshot_request`. `simulate --snapshots --timeouts` checks that a snapshot which the
list lacks after a failure never appears. `SnapshotTest.LeaderRefusesADirectoryThatIsNoProjectAtTheInstant` now sends its request with a lease, and the fixture gives the reuse of a deleted name a new request id.
