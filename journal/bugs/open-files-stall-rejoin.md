# Many open files stalled a node after a pause

Found by an independent test of clients, model-labelled. With 48,000 open files, a pause of 7 s left the event loop at 100%, and the creation of an unrelated
file gave EIO after 55 s. With 20,000 it took about 25 s. `caab361` does the same.

The supervisor had set a size marker on each file, and the daemon started all removals at once. Each one polled every millisecond while it waited for one of
8 agents, and each released agent woke all of them, so the work was quadratic.

Waking only one waiter would have left the polls, and the timeouts that run during the wait. These background corrections now take one of 64 slots first.
A request corrects its own file without a slot, as before. The limit exceeds the number of agents, because a correction can wait for an application thread.

In one run of the case, at a load average above 100, the call that met the expulsion gave EIO after 1 s, and the next succeeded after 9.8 s.
The cost is that 64 blocked corrections keep the markers of files without requests.

Test: `KernelCacheTest.RemovesTheMarkersOfManyFilesWithBoundedConcurrency`. Without the slots it fails with 1,000 concurrent corrections.
