# Two equal renames succeeded

Found by an independent test of the client, model-labelled. It is a regression of `14db508`. A caller outside the daemon's PID namespace and another node made the same rename. Both succeeded in about 1 of 400 rounds for a directory, and 1 of 100 for a FIFO.

The kernel returns 0 without a request if both lookups of a rename give one id. [That commit](foreign-lookup-splits-inode.md) kept the id for a new name in three cases.

| Case | Fault | Now |
|---|---|---|
| A directory with `may_have_moved` | We had assumed that only the agent's lookup of the new name sets it. So does a failed lookup during the previous rename. | It applies only to another parent. The kernel then fails the move inside a rename, and repeats the call. |
| A FIFO or socket that has had the name | A local rename recorded its source as a possible hard link. | The rename erases it. |
| A FIFO or socket that has or had several links | | Open |

The third case remains because a new id would give each hard link its own pipe, without any race. A check that the last name still exists would not do, since another thread without an id can look up a third link between the two lookups. It was not built.

Without the fix, `test_one_of_equal_renames_by_threads_without_an_id_succeeds` failed in 1 of 1 runs for a FIFO, but only in 1 of 6 for a directory. The script of the find then passed 3,385 rounds with a directory and 1,894 with a FIFO.
`test_one_of_equal_renames_of_a_fifo_with_a_hard_link_succeeds` is the expected failure.

## A reliable test for the directory

A stopped agent and a remote rename that times out leave `may_have_moved` set. We first raced a delayed local rename against a remote one in that state. Without the fix, both succeeded in only 2 of 8 rounds,
and in 0 of 16 when we also paused the daemon between the lookups.

`test_thread_without_an_id_gets_different_node_ids_for_the_names_of_a_rename` therefore makes the two lookups in separate calls, and compares their file handles. It failed in 3 of 3 runs without the fix.

## A trial for the third case

We later built that check: if the FIFO's last name was gone, the lookup of a new one failed once with ESTALE. The expected failure passed in 3 of 3 runs.
But `mkfifo` of the new name then gave ESTALE for EEXIST without any race, because the kernel does not repeat that lookup. It was not merged.

## A rename over an empty directory

By reading, both calls can succeed there too. One run of 10 s with three concurrent renames and background lookups did not show it.
