# The agent repeats a failed search of all processes for each command

An independent test of the kernel adapter, model-labelled, found this regression of [the search for a detached mount](agent-cannot-reach-detached-mount.md).
After `umount -l` under a program that had only descriptors, and one remote truncation, each append took 37 to 68 ms instead of 3 ms, with about 1,000 processes.
Changes on other nodes waited as long.

Cause: `enter_mount` cached only a successful search. The size stayed uncorrected, so each append caused another command.

The fix that was undone: after two consecutive failed searches, an agent starts no other for 1 s. One failure is not enough, because the process or mount that a search has found can
disappear before its use. In the script of that test, an append then took 2.6 ms, against 3.5 ms before the unmount. `agent_process_search_count` counts the searches.

Cost: if such a program calls `fchdir` into the mount, corrections keep failing for up to 1 s longer. Each agent still searches once a second while it gets commands.

Test: `test_appends_do_not_each_repeat_a_failed_search_for_the_mount` fails with an interval of 0. Its first version compared the searches with the commands, and failed
in 2 of 7 runs; the recorded one had 3 of each. The likely cause is that `unshare --mount` in a concurrent test had copied the mount, so the searches succeeded: the expected failure
for an unreachable mount passed in that run. The test now compares them with the appends.

## Why it was undone

An independent test of that fix, model-labelled, found that the cost was larger than we had thought. ENODEV ends the update of a directory for good, so a program that called `fchdir` within that second
never learned of a remote rename, and created `../result` in the old parent. Slow appends are the lesser bug, so every command searches again, and the test above is an expected failure.
`test_parent_directory_follows_a_remote_rename_just_after_failed_searches` fails with the interval. Left to try: skip only the searches for a size correction that has failed before.

An independent test of that reversal, model-labelled, found a further cost. After an expulsion, each of 1,000 open files caused a search, and remote renames took about 1.1 s among 9,900 processes, against 0.01 s with the interval.

Closed by `fa2fb147`: see [the end of a mount](../end-of-a-mount.md).
