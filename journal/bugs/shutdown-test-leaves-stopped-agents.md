# A system test left two stopped agents behind

**Found by** a developer, model-labelled: each run of the system tests left two `kernel-agent` processes in the state T.

**Cause:** the test was at fault. `test_daemon_exits_cleanly_during_a_size_correction` sent SIGSTOP to the agent launcher and its agent, and never SIGCONT.
Both exit when they read the end of their socket, which a stopped process cannot do. Two that were left by one run of that test exited at once after SIGCONT.

**Fix:** the test resumes them after the exit of the daemon, and now also asserts that they exit. The product is unchanged.
