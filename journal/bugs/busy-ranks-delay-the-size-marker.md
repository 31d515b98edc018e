# Busy ranks with many descriptors delayed the size marker beyond the lease

Found by an independent client test, model-labelled.

## Symptom

A node had read the last page of a log with `sendfile`, and its daemon was paused. Another node appended, and its `fsync` returned.
`sendfile` and `copy_file_range` of the appended bytes then returned 0 on the paused node, so a copy was short without an error.

The machine ran 128 busy processes with descriptors of `/dev/null`, which stand for the sockets of polling MPI ranks. They used no file of the mount, and shared one processor at a low priority.

| Descriptors of each process | `sendfile` returned 0 after the `fsync` for |
|---|---|
| None | No call did. |
| 1,400 | 1.1 s |
| 2,800 | 1.6 and 4.1 s |

## Cause

This follows from the code. A node id that has had a short page gets its marker only after `find_splice_readers`. That reads the `fdinfo` file of each descriptor of each runnable thread of the machine,
in one thread. `InvalidationBudget` omits this time, so the leader lets the writer continue before the marker is set.

## Fix

The descriptors only serve to spare a thread the wait of 20 to 50 ms, and all threads are waited for together. So the search [no longer reads many descriptors](many-threads-delay-the-splice-barrier.md#fix), and first waits for their threads.

## Left

The search still reads the state of each thread, which took 0.25 s for 11,000 threads. By computation, about 50,000 threads exceed the margin of the default lease.

## Test

`test_barrier_inspects_no_large_descriptor_table` counts the reads of the same search in the daemon, and fails with `3aeb5b30`.
