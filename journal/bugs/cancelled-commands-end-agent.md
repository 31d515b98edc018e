# Cancelled commands ended an agent

**Found by** the author of [another fix](lock-agent-delays-unrelated-files.md), model-labelled. `test_mapping_outlasts_hole_punch_that_races_with_a_remote_write` had SIGBUS in 1 of 40 runs, without a timeout.

**Cause:** a trace showed "the agent process has ended" for agents that nobody had killed. By reading, each `fallocate` cancelled the command of the previous one, and those commands filled the socket while the agent
waited for the inode lock. The failed `send` counted as the end of the agent, which released the retained pin early. 7fe4264 has the same code, although it passed 40 runs.

**Fix:** a command is sent only after the result of the previous one. The agent is serial, so that delays nothing.

**Test:** the test above, which shows it only at random.
