# An MPI rank that polled with `sched_yield` stalled a size announcement

A developer's MPI job with two ranks on each mount stalled for 30 s on a busy machine. [Kernel wait cycles](../not-merged/additions-to-other-entries.md#mpi-ranks-that-poll-with-sched_yield) has the
diagnosis, the wrong guesses and the measurements.

The announcement waited until the rank had applied an earlier reply. That rank never blocked, got almost no processor time, and was always preempted within a system call. The other proof, a free
inode lock, was prevented by the second rank's write, which waited for the announcement.

A kernel stack with `sched_yield` now proves that the thread has left its earlier call. That costs nothing, and needs the permission to read kernel stacks.
The test is `RunnableThreadTest.ThreadInSchedYieldHasLeftEachSection`.
