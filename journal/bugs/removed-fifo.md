# A removed FIFO or working directory gave ESTALE

Found by independent tests of the protocols, of permissions and of histories, all model-labelled.

After `mkfifo q; exec 3<>q; rm q`, `fstat` and `/dev/fd/3` failed with ESTALE from 0.5 s on, so `cat` refused the descriptor. So did `stat .` in a removed directory. The kernel sends no OPEN for a FIFO, an `O_PATH`
descriptor or a working directory, so nothing kept the inode from being deleted.

| Option | Verdict |
|---|---|
| Pin the open token from the lookup until FORGET | The kernel keeps an unused entry until memory is short, so a removal on another node would not free the inode for days. Each lookup would need a token. |
| **Answer GETATTR with the node's last attributes, and the link count 0** | Chosen. It costs nothing. |

A regular file keeps ESTALE: its last known size could be wrong, and the kernel's retry of a path depends on that error. Changes of a deleted inode, its extended attributes and `opendir` also still fail
with ESTALE, which `test_known_issues_fs.py` shows. A remote `chmod` between the node's last request and the removal is not shown.

`test_removed_fifo_stays_usable` and `test_removed_directory_has_no_link` show the fix.

## A trial of the first option

We later built it: each lookup and creation opened the inode, and FORGET closed it. `test_removed_inode_can_be_changed_through_its_descriptor` and `test_new_owner_changes_the_mode_through_a_path_descriptor` then passed.
But after one `stat` on another node, the removal of a file of 64 MiB had freed nothing after 20 s, where the unchanged daemon had freed all of it. That is worse than both errors, so it was dropped.

It would need a notice of each removal to each node that has looked the inode up, and an invalidation there, which waits for the parent's lock. That was not built.

## A pin from the removal until FORGET

After a local removal, the kernel forgets an unused inode at once. So the removing node now opens a FIFO before it removes the last link, and closes it at FORGET. That costs at most one token request.
`test_locally_removed_fifo_can_be_changed` shows it.

The same pin now covers a directory that `rmdir` removes or `rename` replaces, so `opendir`, `getxattr` and `chmod` work in a locally removed working directory. Each such call opens the directory first.
`test_locally_removed_working_directory_exists_until_its_last_reference_ends` fails without it.

Two tests had detected the deletion of a directory by that ESTALE on the removing node. Their `O_PATH` descriptor is now on another node, and nothing else has changed. They pass with and without the pin:
`test_removed_directory_has_link_count_zero_on_every_node_that_has_it_open` and the directory case of `test_fstat_of_a_removed_inode_fails_with_eio_after_an_expulsion`.

For regular files, the pin would add a token request to `unlink`, and an outdated entry of another name would keep their space. It was not tried.

## Callers without a thread id

An independent test of `b833e65`, model-labelled, still got ESTALE after 4 of 8 removals from outside the daemon's PID namespace, while another such process called `stat`. The removal found its node through the thread's last lookup,
which all threads without an id share. The pin now falls back to the node table's entry for the name.
`test_directory_that_is_removed_during_lookups_from_outside_the_pid_namespace_exists` failed in 4 of 4 runs without that. With one polling thread instead of eight, it had passed its only run.

The fallback applies only to the pin, for which an outdated entry merely delays a deletion. `remove_node` is still skipped in this race, because it would change the link count or the id of a node that may be the wrong one.

The same test got ESTALE after an expulsion of the removing node. That is the documented limit of every descriptor: the cluster cannot tell an expelled node from a dead one, and deletes the inodes that only it had open.
