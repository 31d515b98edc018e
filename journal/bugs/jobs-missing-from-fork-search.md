# The fork records missed jobs of a lost lock, and included others

Found by an independent test of efbcfe3 and 28caa88, model-labelled. They continue [the job of an exited locker](job-of-exited-locker-writes.md). The tests are in `tests/system/test_fork_records.py`.

## Jobs that wrote without the lock

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| Two lock files, and two subshells in one tick | A compaction took times that did not decrease for a cycle. | It detects a cycle by the visited records. | `test_job_of_a_nested_subshell_changes_nothing_after_a_compaction` |
| A detached locker closes its descriptor and keeps running | Its own fork precedes the grant. | The locker and its ancestors rely on that grant. A compaction keeps the locker's record. | The same |
| The opening thread has exited | An open names only a thread. | The first older ancestor is the opener if it has the file. Otherwise the chain ends at the thread's id, and any holder from before the open counts. | `test_job_of_an_orphaned_locker_changes_nothing_after_the_exit_of_the_opening_thread` |
| A reparented child, another parent thread, or over 1,024 descendants | Three shortcuts of the search | It reads all children of all threads. | `test_job_of_an_unrecorded_child_*`, `test_job_of_one_of_many_unrecorded_descendants_changes_nothing` |

The first version also took an ancestor with unreadable descriptors for the opener. The tests passed below their subreaper, but the tester's script still failed.

## Regressions

- A child from the tick of the open counted although it preceded the open. It now needs a descriptor of the file. `test_orphan_of_a_child_from_just_before_the_open_is_not_refused` shows that only if both are in one tick.
- Each `flock` of a process with 500 children took 20 to 60 ms, because any fork between two locks ended the recording. A recording now lasts at least 10 s, and a lock owner searches once in it.
  `test_children_of_the_opener_are_not_read_for_each_lock` counts the reads.

## Cost

The first lock of a description in a recording still reads two files for each child of the opener, now also for older children, and one for each thread. The daemon receives forks for up to 10 s without a lock.

## Left

A launcher closes the descriptor and detaches between the open and the grant, starts a job after the grant, and exits. The job gets a false EIO after the loss of the lock.
Its records equal those of a launcher that has kept the descriptor, whose job must be refused, so no rule on the records can fix it.
Reading the descriptors of every recorded descendant at each grant would distinguish them. That was not built, because it restores the cost of the second regression for every lock.
`test_job_of_a_launcher_that_detached_without_the_descriptor_is_not_refused` is the expected failure.
