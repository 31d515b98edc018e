# `mkdir` timed out on a saturated machine, without a fault

Found by the test suite under ASan, at a load average of 170 on 32 cores: `test_mkdir_finds_a_directory_that_is_being_moved` got ENOMEM, which is the timeout of a lookup.

The lookup of a directory that has just moved searches the mount tables of all processes, while its caller holds the parent's lock. Each notice repeats the lookup, so one `mkdir` needs several searches.

| Guess | Result |
|---|---|
| A process that is blocked in `execve` blocks the reads of its `/proc` entries | Wrong: each took at most 34 ms. |
| A new watch waits for a token that the rename has pinned | Not supported by the code: a rename pins it only if there is no watcher to notify. |
| The search gets no processor | Right. In 40 s, its thread ran for 4.2 s and waited for 24.5 s in the run queue. The busy event loop of the same daemon has 28 times its weight. |
| So one `mkdir` took 55 s | Wrong. Two of three longer runs of a release build got EIO, and a watchdog saw no call above 15 s. |

There are two causes. The starved search made each `mkdir` take over 1 s, and `CallTimer` counts the consecutive stalls of one thread toward one timeout.

4f4feaf gives the search its own queue with the event loop's priority. Side by side at a load average of 110, the longest `mkdir` of a minute fell from 3.2 s to 0.5 s.
The other inspections keep their priority, because they poll for the application that they would preempt.
An independent test of that change, model-labelled, showed that 400 searches of one user delayed another user's call by 11 s. Each user now has such a queue.

The second cause stays open. A loop of calls and one path with many `..` send the same requests, and the kernel has no counter of a thread's calls. A separate timeout for each would
break the limit of 60 s for that path. Reading the path from the caller's memory was not tried.

Tests: `UserLimitsTest.MountSearchHasThePriorityOfTheEventLoop`, and the expected failure `test_each_stalled_call_of_a_loop_has_its_own_timeout`. The system test is unchanged.
