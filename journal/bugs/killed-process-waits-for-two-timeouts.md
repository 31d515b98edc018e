# A killed process waited for two timeouts

**Symptom.** During an outage, 32 ranks needed 110 s to exit after SIGKILL. Slurm drains a node after 60 s.

**Cause.** A rank cannot be killed during its write, which fails after 55 s. Its exit then closes each descriptor. `CallTimer` gave all those FLUSH requests one timeout,
but a new one, because a program that calls `close` after a failed write sends the same requests, and is entitled to its own timeout.
The ranks hold locks, and those were the first suspect, but a writer without any lock shows the same delay.

**Fix.** At a FLUSH that follows a stalled call, the daemon reads whether the thread is exiting: `/proc/TID/status` then shows `FDSize: 0`. The closes of an exit share the timeout of that call.
The same 32 ranks exit after 57.1 s (one run each). A process that has met no stall is not inspected.

**Rejected.** Answering the FLUSH of every exiting process at once would need that inspection for each close, and another node could find a POSIX lock still held after `waitpid`.

Test: `test_exit_of_a_killed_writer_shares_the_timeout_of_its_write`.
