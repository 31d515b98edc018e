# The death of an agent during an exchange detaches both nested mounts (open)

An independent test of the kernel adapter, model-labelled, killed an agent about every 25 ms while another node exchanged directories with nested mounts. After 44 to 813
exchanges, both mounts were gone. A tmpfs then loses its data. For mounts below the directories, the bug is as old as the agent's exchange. For mount points it is a regression of
[their exchange in an empty namespace](exchanged-mount-point-temporary-name.md): before it, 12,342 exchanges lost none.

Wrong guess: the kernel completes the exchange, and `exchange_entries` then runs its fallback lookup because the agent has sent no result. A build that logged each failed
exchange command refuted that. In 10 deaths after the daemon had confirmed RENAME2, no mount was lost. In both losses, the daemon had not confirmed RENAME2, and the mounts were gone
before the fallback.

Cause, from that log and the kernel's source: a fatal signal removes a request that the daemon has not read, with EINTR. `fuse_rename_common` then invalidates both entries, which
detaches their mounts. So the window is the time for which RENAME2 is queued, and the daemon gets no request in which it could prevent the drop. By reading, the agent's plain
`rename` has the same window.

SIGKILL cannot be blocked. Without the exchange, each remote exchange of mount points would again show a temporary name, with no fault at all, and mounts below the
directories would stay exposed. A fix has to move two entries with mounts without a rename call.

## An attempt that could not be verified

A thread cannot be killed without its process. `journal/patches/rename-agent-thread.patch` (base `98ca0c32`) makes the agent that calls `rename` a thread of the daemon, with its own descriptor table and working directory.
It passed 43 runs of the test and of two harder forms, which pause the daemon at each kill. But the program without the patch passed 15 runs of them too, on 7.3.0-fc-v892.
A minimal FUSE server agreed: a process that was killed while its exchange was queued left the mount attached. So this build seems not to drop the entries.

The patch was not merged, because nothing here shows that it helps, and `fs_test` does not link with it yet. It also delays the end of a killed daemon whose thread waits for a reply. Try it on a kernel that shows the bug.

Test: `test_mounts_follow_remote_exchanges_while_agents_are_killed` is an expected failure. It failed in 4 of 5 runs.
