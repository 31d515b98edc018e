# A lookup from another PID namespace split an inode

Found by an independent test of the client, model-labelled, in 2 of 2 runs. `caab361` has it too. A process polled the new name of a directory during a remote rename. A job inside kept the old `getcwd` and `..` for good.
Two hard links of a FIFO were different pipes, and a socket refused connections under its second name.

A rename succeeds without a request if its two lookups give one id. The daemon cannot recognize a rename by a thread without an id, so each new name superseded the id. The agent moves only the current id.

| Type | Now |
|---|---|
| Directory | The racing lookup gets a private id, and the current one is moved. If that caller stays in the directory, its `getcwd` fails, and its `..` misses later renames. |
| FIFO or socket | It keeps its id if it has several links, or has had that name. After a remote rename it still gets a new one. |
| Regular file | Unchanged, so `/proc` can show `(deleted)`. With one id, two equal renames could both succeed, which is worse. |

`test_entry_follows_a_rename_while_a_thread_without_an_id_polls_the_new_name` and `test_hard_links_of_a_fifo_share_a_pipe_outside_the_pid_namespace` fail without the fix. Of the six cases in the script of the find, only that of
the regular file remains: `test_descriptor_outside_the_pid_namespace_keeps_its_path_beside_a_hard_link`.
