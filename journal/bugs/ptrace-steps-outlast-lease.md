# A test's ptrace steps outlasted the lease

`test_split_append_returns_its_full_count_if_its_expelled_node_stops` failed once in CI, at a load of over 200 on 32 cores. The node was expelled before the test had paused it, so the call failed too early.

The test stops the daemon at every system call until its third reply, and the first reply follows the whole append of 64 MiB. Each stop wakes two threads, which wait for a processor.

Busy loops in the test's session did not reproduce it, because the kernel schedules each session as a group. With 24 loops on two processors, half of them in their own sessions, the steps took 37 s.
Both threads now have a realtime priority during the steps, which then take 3 s. The workload, the lease and the assertions are unchanged.
