# The mount daemon died of SIGSEGV after SIGTERM

**Found by** the independent audit (seeds 8215 and 8222), and by an independent history test in 11 of 102 stops under load, both model-labelled.

## Cause

`Mount::unmount` destroyed the session, and with it `KernelCache`, while coroutines of the node were suspended in its methods: `update_size`,
`update_permissions` and every other callback that returns a task. The node ran on until `run_node` shut it down, and resumed them in freed memory.
Removing the listener only stops new calls.

## Fix

`Session::shut_down` ends with `Node::shut_down`, which destroys all coroutines of the node. That covers every callback, also future ones. Counting the calls
in each callback would have needed a wait, and some of them wait without a timeout for an agent. It costs nothing: the node was shut down next anyway.

## Test

Three earlier scripts raced SIGTERM against truncations, and showed the crash in 0 of 9 runs. `test_daemon_exits_cleanly_during_a_size_correction` stops the agents
instead, so that eight corrections are certain to be suspended. The release build of `caab361` survives that, and its ASan build reports the use after free, so the test is marked for the sanitizers.
