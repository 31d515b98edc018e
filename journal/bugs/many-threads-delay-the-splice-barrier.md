# Many threads on a machine delayed the splice barrier until writes failed

Seen in our run of the system tests of `5e99bc4a` on a machine with other load. Within two minutes, 12 tests that extend a file with cached pages got EIO, and in 8 of them a node was expelled
for a revoke that took over 20 s. The other 1,420 tests passed. All 12 passed in a later run. Other tests on that machine used up to 11,200 threads in that hour, although we have no record of those minutes.

## Cause

Each barrier read the state of every application thread, and each descriptor of each runnable thread, at the ordinary priority. We first blamed the number of threads alone, but one such search takes only 0.25 s.
The time is a product: files times threads, or runnable threads times descriptors.

The table has the seconds for one remote append to each file, in three alternating runs at a load of 120 to 220 on 32 cores. We did not raise the numbers until a write failed.

| Other processes | Files | `3aeb5b30` | After the fix |
|---|---|---|---|
| 128 with 86 sleeping threads each | 1 | 0.42, 0.25, 0.27 | 0.26, 0.26, 0.24 |
| The same | 128 | 5.2, 5.6, 6.3 | 0.53, 0.59, 0.57 |
| One with 24 busy threads and 4,000 descriptors | 1 | 1.6, 1.0, 1.1 | 0.09, 0.08, 0.08 |

## Fix

- Concurrent barriers share one search, through a `Batcher`. The read of a kernel stack can block, so it stays outside the shared part.
- The search reads no descriptor table of over 256 entries, and about 8,192 descriptors in all. Any further runnable thread counts as a holder of the file, so the barrier waits until it has run or is preempted elsewhere.
- Its threads have the event loop's priority, like those of the notifications.

| Rejected | Reason |
|---|---|
| Examine only the processes that have the file open | Finding them reads the descriptors of all processes, and misses a `splice` whose descriptor is closed. |
| Skip a process whose CPU clock has not advanced | That clock omits the current time slice. |

## Cost and remainder

A busy thread with a large table delays each barrier by 20 to 50 ms, even if it does not have the file open. A file whose last page is spliced after each append gets about four appends a second on a machine with 11,000 threads.

## Tests

Both tests of `test_splice_barrier_cost.py` fail with `3aeb5b30`. They count reads and searches, and measure no time.
