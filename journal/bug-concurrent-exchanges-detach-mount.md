# Concurrent exchanges detach a nested mount

Found by an independent test of the client, model-labelled. The bug is rarer now, but open. It predates `d12574d`. Two nodes exchanged random pairs of three directories. One node had a tmpfs below one of them, and polled the names.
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

## Cost

`getcwd` can show the temporary name in one more case: a remote exchange between parents while a local rename holds the kernel's locks. The other directory lost its entry there before.
While the thread of a local directory rename gets no processor, each path through the old parent waits for 200 ms, and not only the first.

## Left

We took those runs for a complete fix, wrongly. `test_mount_follows_concurrent_local_and_remote_exchanges` had failed within seconds in both cases. It then passed 28 runs, but with one parent it lost the mount in 2 of 24 later ones.
The cause is unknown, and the same log should show it. The test stays an expected failure, so no passing test covers these changes.

With local callers outside the daemon's PID namespace, 1 of 3 runs with different parents lost the mount after all these changes. The daemon cannot see when such a thread has applied the reply to its rename.
The agent found the entry at the old name, to which another node had moved the directory back, and confirmed that name while the kernel moved the entry.

An agent that first takes the parent's inode lock would follow the reply. That was not built. It adds a kernel lock to updates that need none, and would leave the
[lookups of preempted threads](bug-rename-detaches-mounts.md#left). `test_mount_follows_concurrent_exchanges_from_outside_the_pid_namespace` is the expected failure, and often passes.
