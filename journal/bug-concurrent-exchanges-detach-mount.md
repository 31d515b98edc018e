# Concurrent exchanges detach a nested mount

Found by an independent test of the client, model-labelled. The bug is open, and predates `d12574d`. Two nodes exchanged random pairs of three directories. One node had a tmpfs below one of them, and polled the names.
It lost the mount in 4 of 4 runs, within 4.5 s. With both processes on the other node, it kept it for 40 s.

We found two possible causes by reading, and tried a change for each.

| Cause | Change | Runs of 40 s that lost the mount |
|---|---|---|
| A lookup between the commit and the reply records the exchange, and `NodeTable::move_entry` then reverses it. | Set the locations of the directories that were found before the commit. | 3 of 3, after 3 to 16 s |
| A search between the reply and the kernel's move reads the old path, but ignores the finished move. | Also count a move until its reply is applied. | With both changes, 1 of 4, after 21 s |

So a further cause remains. Neither change was merged, because no time was left for an independent test, and both earlier fixes of this search had caused false ENOMEM errors.

`test_mount_follows_concurrent_local_and_remote_exchanges` is the expected failure.
