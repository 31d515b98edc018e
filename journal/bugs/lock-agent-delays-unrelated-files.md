# A stalled write delayed calls on unrelated files

**Found by** an independent test of the fixes, model-labelled. It was a regression of 1fadc7d and 3239f73, for callers outside the daemon's PID namespace.
While a write waited for a paused node, a read after a hole punch in another file took 2 s, and a remote append after `futimens` on a third took 5 s.

**Cause:** one agent waited for all inode locks. It blocked on the lock of the stalled write, so the retained pin and the announcement reached their timeouts.

**Fix:** an agent serves one node id until its commands have ended, including the cancelled ones, which still block its process. Another id takes an idle agent, or a new one after 20 ms.
We rejected a limit on their number, because that many stalled writes would bring the bug back. Undoing the two commits would bring back SIGBUS and a false end of file.

**A regression:** each waiter that timed out started an agent, so one delay started dozens. An independent test, model-labelled, found that with 32 threads. A rerun started 702 processes,
and 10 once a waiter adds an agent only if no other has during its wait. `test_concurrent_waits_for_inode_locks_add_one_agent_at_a_time` failed in 1 of 3 runs without that.
It needs a chance delay of all agents. `test_waits_behind_stopped_agents_request_one_agent_at_a_time` stops them instead. It fails in 20 of 20 runs without that change, which requests an agent for each of its 192 files.

**Cost:** one process for each blocked inode lock. Idle ones beyond eight end at the next command.

**Test:** `test_stalled_write_delays_no_read_of_another_file`. Its first version failed in only 1 of 5 runs, because the write must get the lock before the agent. It now queues behind a
stalled punch. With a paused node of the same cluster, the punch itself waited for that node, so the write now stalls in a page fault on its buffer. That gave 5 timeouts without the fix.
