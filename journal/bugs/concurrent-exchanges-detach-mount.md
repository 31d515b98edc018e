# Concurrent exchanges detach a nested mount

Found by an independent test of the client, model-labelled. The bug stays open for callers outside the daemon's PID namespace. It predates `d12574d`. Two nodes exchanged random pairs of three directories. One node had a tmpfs below one of them, and polled the names.
It lost the mount in 4 of 4 runs, within 4.5 s. With both processes on the other node, it kept it for 40 s.

## The first attempt

We found two possible causes by reading, and tried a change for each.

| Cause | Change | Runs of 40 s that lost the mount |
|---|---|---|
| A lookup between the commit and the reply records the exchange, and `NodeTable::move_entry` then reverses it. | Set the locations of the directories that were found before the commit. | 3 of 3, after 3 to 16 s |
| A search between the reply and the kernel's move reads the old path, but ignores the finished move. | Also count a move until its reply is applied. | With both changes, 1 of 4, after 21 s |

## The other causes

We then logged each lookup, change of the node table and search, and read the log before each loss. The fix has both changes above, and these:

| Cause | Change |
|---|---|
| The agent's `stat` of an outdated name found another directory, but its success confirmed that name. | An update confirms a location only if a lookup has given its own directory there. |
| During one lookup, a local exchange moved the mount to that name, and a remote one moved it away. The reply then replaced it in the table without a move. | `set_location` begins a move for the directory that it replaces. |
| The agent's `rename` is answered from the table, without `MountGuard`. After an exchange between parents, its source name belonged to the other directory, whose entry it dropped. | It then starts from a temporary name. If a later rename has outdated either name, it gets ENOMEM, and the update is repeated. |
| A GETATTR that had waited 200 ms for a local rename counted as following it. We found this by reading. | The thread's lookup still overlaps the move, and the next GETATTR waits again. |

With the first two rows, 5 of 5 runs of the find passed, but directories in different parents lost the mount in 2 of 2. We wrongly blamed the timeout, and 5 of 6 runs still lost it with the last row.
With all four, 25 of 25 runs of 40 s kept one to three mounts, at load averages above 100.

## An exchange of a name with itself

We took those runs for a complete fix, wrongly. With `b833e65`, `test_mount_follows_concurrent_local_and_remote_exchanges` passed 28 runs, but with one parent it lost the mount in 2 of 24 later ones.
We suspected the limit of 64 recorded moves, also wrongly: no log of a loss showed the eviction of an unfinished move.

With the log, 4 of 52 runs lost the mount, all in this order:

1. The agent looks up the new name of a directory, and gets ENOMEM, because the entry there has the mount.
2. The reply to a local exchange records the directory at that name.
3. A remote exchange returns the directory with the mount to it.
4. `exchange_entries` takes its source from the node table, so that equals its target. The agent's lookup of the source gives the first directory, and the kernel drops the entry with the mount.

The update is now repeated without that exchange. Then 200 of 200 runs of 20 s kept the mount, 150 of them with one parent, at load averages above 100. So did 4 of 4 runs of the find.

## Tests

The system test misses a single cause in most runs. So `tests/unit/entries/concurrent_exchange_test.cc` runs `EntryTracker` on simulated nodes, with a fake agent and mount table, and fixes each order.
We disabled each of the 15 conditions of the seven changes by itself, and each time a test failed. None was therefore undone. `AgentDoesNotExchangeANameWithItself` covers the last change.

These tests check replies, agent commands and the node table. That a wrong one detaches a mount follows from the logs and from reading the kernel.

## Cost

`getcwd` can show the temporary name in one more case: a remote exchange between parents while a local rename holds the kernel's locks. The other directory lost its entry there before.
While the thread of a local directory rename gets no processor, each path through the old parent waits for 200 ms, and not only the first.

## Left

With local callers outside the daemon's PID namespace, 1 of 3 runs with different parents lost the mount with the first six changes. The daemon cannot see when such a thread has applied the reply to its rename.
The agent found the entry at the old name, to which another node had moved the directory back, and confirmed that name while the kernel moved the entry.

An agent that first takes the parent's inode lock would follow the reply. That was not built. It adds a kernel lock to updates that need none, and would leave the
[lookups of preempted threads](rename-detaches-mounts.md#left). `test_mount_follows_concurrent_exchanges_from_outside_the_pid_namespace` is the expected failure, and often passes.
