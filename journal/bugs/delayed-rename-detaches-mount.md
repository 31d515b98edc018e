# A delayed rename from outside the PID namespace detached a mount (partly open)

Found by `test_mount_follows_a_rename_during_lookups_of_the_old_name[local-pid_namespace]`, which failed three times at a load of about 200 on 32 cores.

A caller outside the daemon's PID namespace renamed a directory with a nested mount, while other threads looked up its names. The path of the mount then led to the covered file.
All these threads have the id 0, so the daemon cannot wait for one of them. It had taken the next GETATTR of the parent, and 200 ms after it, for the end of the race.

| Gap | Fix |
|---|---|
| A LOOKUP had arrived, but its handler checked for a move only after that GETATTR. | Each request has an arrival sequence, which the move compares with that of the GETATTR. |
| The renaming thread had not applied its reply, so a later lookup still found the old entry. | The GETATTR waits until the agent has got the lock of the parent, for at most 2 s. It does so only for a directory with a mount. |
| No lookup had arrived during the rename, so nothing waited. | A directory that had a mount at the last search is checked again. |

We first guessed that the first gap was the cause. A unit test confirmed it, but the system test was no better. It has one process with a low priority beside two busy loops.

| Build | Runs that lost the mount |
|---|---|
| Without a fix | 8 of 16 |
| The arrival sequence | 8 of 16 |
| **All three** | 0 of 32 |

Waiting for the lock after every such rename was rejected without a build. A second renamer sends its GETATTR under that lock, so each concurrent rename would stall, also without any mount.
The cost is a mount search and 200 ms after each rename of a directory with a mount.

`PendingLookupWithoutAThreadIdOverlapsAnExchangeAfterALaterPathStep` and `PathStepWithoutAThreadIdWaitsUntilSuchAnExchangeIsApplied` fail without the first two fixes. The third has no test of its own.

## A regression

An independent test of the fix, model-labelled, found that every such rename stalled a busy parent for 2.2 s. We had thought only of a second rename, but any `mkdir` that is queued for the lock sends a GETATTR under it.
The GETATTR now waits for the lock only if a search still shows the mount at the old path, and that script's renames take 0.25 s. `PathStepWithoutAThreadIdDoesNotWaitForTheParentLockIfTheMountHasMoved` fails without that.
At a load of 90 to 140, the system test still lost the mount in 1 of 24 runs, with or without the 200 ms.
A trace of one such loss showed the first rename of the mount, which had met no lookup, so nothing had searched. Every directory rename of a thread without an id is now followed by a search, at about 0.2 s for 1,000 visible processes.
`PathStepWithoutAThreadIdWaitsForAFirstExchangeThatHasMetNoLookup` fails without that.

An independent test, model-labelled, met that loss without any delay of 200 ms, in 28 of 1,242 renames before this search. Over half were first renames. It was no regression: an earlier build lost 21 of 950.
With the search, its script lost no mount in 570 renames, so no further fix was tried. `test_mount_follows_its_first_rename_from_outside_the_pid_namespace` failed in 4 of 7 runs without the search, and in 0 of 3 with it.
It is an expected failure only because a delayed thread can still fail it, as described below.

## Open

After an exchange, the path of a mount is always an old one, so the stall remains there: `PathStepUnderTheParentLockDoesNotWaitForAnAppliedExchange` is the expected failure.
If both directories have a mount, the exchange and a following `stat` take 4.5 s. An independent test of the fixes, model-labelled, saw that in 10 of 12 exchanges, and at most 0.2 s without mounts. No mount was detached.
By reading, `unmoved_ids` then has both moves, and each waits for its 2 s timeout. It is a remainder of the regression above, and no new one: 3 of 4 exchanges stalled before the search for the old path was added. No fix was tried.
`test_exchange_of_two_directories_with_mounts_does_not_wait_for_the_move_timeouts` is its expected failure.

The mount is still detached if the renaming thread is delayed for over 2 s, or a thread that has found the old entry for over 200 ms before it sends its LOOKUP.
No request tells such a LOOKUP from a new one. `test_mount_follows_a_delayed_rename_from_outside_the_pid_namespace` stays as the expected failure, and usually passes.

## Measured cost

An independent test of the search after every rename, model-labelled, lost no mount in 186 renames. Another had lost 28 in 1,242 without it.
Among 700 visible processes, a directory rename from outside the PID namespace took 33 ms instead of 3.5 ms, and 117 ms without `CAP_SYS_PTRACE`. Other paths through its parent wait as long.

Since `822319f6`, the daemon [refuses this set-up](../unsupported-callers.md).
