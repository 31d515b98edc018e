# One `chown`, `truncate` or exclusive `open` took effect twice

Found by an independent test of the core, model-labelled.

A node was paused for 7 s just after its change had been committed. Another node saw the change, and removed or replaced the file, which the cleaner deleted 500 ms later.
`chown` then also changed the replacement (22 to 24 of 48 files), `truncate` cut it (3 to 4 of 48), and `open(O_CREAT | O_EXCL)` created its name again (9 to 14 of about 2,500 names).

## Cause

`ChangeOutcome` made one `Node::run` skip its applied change, but the steps after the commit could still give ESTALE: the fetch of the new attributes, the quota credit of a
repeated `chown`, and the open that follows a creation. The kernel, or the loop in `handle_create`, took that for "nothing has happened".

## Fix

An attribute change falls back to the attributes of its commit. A skipped `chown` reserves no credit. A `CREATE` [retains](../retention-of-new-files.md) the file that it creates or truncates until the open.
`NodeInstance` asserts that a committed change succeeds or gives EIO, and `Authorizer::run_change` that a request makes no second change.
`RequestServer` turns any other error after a commit into EIO, and does not assert: an expulsion, or an `execve` of the new file on another node, can cause one.

## Tests

`CommittedChangeTest` fails without each of the guards `attributes_of_deleted_inode`, `applied_chown_credit`, `created_inode_retention`, `offered_inode_retention` and `inherited_retention`.
With release 0.5.0, the `chown` test of `test_committed_changes.py` failed in 4 of 4 runs, and its creation test in 3 of 4. A first version of that test, with one directory for each thread, failed in only 1 of 3.
Without the first guard, 2 of 400 seeds of `simulate --spool --lapses` failed the assertion. Without the last, 1 of 400 lost a new file.
