# `gyrefs cluster up` succeeded without a mount

Found by an independent test of the operator's tools, model-labelled. caab361 has it too. The command skipped each process whose pid file named a live process, so later writes went to the local directory.

| Trigger | Fix | Test |
|---|---|---|
| After `umount -l`, an open file keeps the daemon alive. | The command waits up to 20 s for each live node to be mounted or to exit, and otherwise fails. | `test_up_fails_while_a_lazily_unmounted_node_has_an_open_file` |
| The directory is a copy of a running cluster's. `cluster down` of the copy stopped the original. | A pid file holds its own inode number, so its copy names no process. | `test_down_of_a_copied_directory_spares_the_original_cluster` |

A restart of the unmounted daemon was rejected, because it would fail the open files. So was a comparison of the daemon's standard output with its log file, which a rotation changes.
