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

- Concurrent barriers share one search, through a `Batcher`. The read of a kernel stack can block, so the search for closed descriptors stays outside the shared part.
- The search reads up to 8,192 descriptors, the smallest tables first. It waits for up to 150 ms until each further runnable thread has run or is preempted elsewhere, and reads the tables of only the remaining ones.
- Its threads have the event loop's priority, like those of the notifications.

| Rejected | Reason |
|---|---|
| Examine only the processes that have the file open | Finding them reads the descriptors of all processes, and misses a `splice` whose descriptor is closed. |
| Skip a process whose CPU clock has not advanced | That clock omits the current time slice. |

The table above is from a first version, which read no table of over 256 entries, and counted its thread as a holder of every file. An independent test, model-labelled, showed that to be a regression.
One starved process with 300 descriptors, which only read a local file, delayed appends for 10 to 25 s and the size marker for up to 46 s, because its stack shows `filemap_read` too. A busy one raised an append from 9 to 60 ms.

## Cost and remainder

Above 8,192 descriptors of runnable threads, each search takes 20 to 150 ms more. It then also reads the stacks of starved threads, so one that enters a blocked `execve` at that moment delays all barriers. A file whose last page is spliced after each append gets about four appends a second on a machine with 11,000 threads.

## Tests

`test_barrier_inspects_no_large_descriptor_table` and `test_concurrent_barriers_share_a_search` fail with `3aeb5b30`, and `test_barrier_inspects_a_few_hundred_descriptors` with the first version. They count reads and searches, and measure no time.
