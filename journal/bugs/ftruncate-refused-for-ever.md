# `ftruncate` from outside the PID namespace gave EINTR for ever

Found by `test_appends_outside_the_pid_namespace_are_not_refused_during_size_changes`, which spun for six minutes in one CI run, with 6.6 million refusals.
The file and the kernel both had the size 33,236, and the call asked for 50,000. It ended when we extended the file from the other node.

Such a call is refused if its size may be the cached one, and the refusal is meant to make the bounds of that size exact. We first suspected `replaced_upper_bound`, which only the agent clears.
A shorter form of the test stuck in 2 of 8,300 rounds, and an instrumented build showed that field at 0. The upper bound was above the size, but `may_be_too_high` was false, so nothing corrected it.

The daemon records the reply to a SETATTR of the thread id 0 a second time once that thread has applied it. If a remote truncation had been corrected in between, that raised the upper bound without marking it as obsolete.
It is now marked, which costs one more correction in that race. By reading, the kernel could also have kept that size.

With the fix, 0 of 8,600 rounds stuck, which alone proves little. `KernelCacheTest.LateForeignReplyDoesNotLeaveAnExcessiveUpperBound` fixes the order, and fails without it.
