# Many threads on a machine may delay the splice barrier until writes fail (open)

Seen in our run of the system tests of `5e99bc4a` on a machine with other load. Within two minutes, 12 tests that extend a file with cached pages got EIO, and in 8 of them a node was expelled
for a revoke that took over 20 s. The other 1,420 tests passed. All 12 passed in a later run.

Other tests on that machine used up to 11,200 threads in that hour, although we have no record of those minutes. `run_splice_barrier` reads the state of every application thread of the machine, for each barrier, and a write waits for it.
So the cause is probably that scan, but we did not reproduce it, and there is no test.

The fix to try: let concurrent barriers share one scan, and examine only the threads of processes that have the file open.
