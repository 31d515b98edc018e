# `disk replace` reports a stopped block server as up after a change of the leader

**Found by** an independent test of the disk commands, model-labelled, in 2 of 2 runs and 4 times in random runs. A block server is killed, `disk replace` starts with a new address, and the leader is killed 2 s later.
After 6 s, the command exits with 1: "is still up at ...; stop that block server first". A repetition succeeds, and so does a run without a change of the leader.

**Cause,** by reading: `DiskOperations::replace_disk` waits for a fixed `2 * disk_down_timeout`, and each new leader restarts the disk's timeout.

**Regression:** none is known. A build from before the tested fixes also failed in 2 of 2 runs.

**Fix:** the command restarts its deadline with each new term.

**Test:** `test_stopped_block_server_is_replaced_during_a_change_of_the_leader`.
