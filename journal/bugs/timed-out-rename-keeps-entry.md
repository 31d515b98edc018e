# A rename that timed out left `..` at the old parent

Found by an independent test of the client, model-labelled, in 2 of 2 runs. `caab361` has it too. All block servers were paused during the rename of a directory. It gave EIO but took effect, and a job on the renaming node
then created `../result` in the old parent.

The kernel moves no entry after an error, and a node sends no notice to itself. After EIO from a rename or `rmdir`, it now starts the update that a notice would. That costs one command of the agent.

`test_entry_follows_a_local_rename_that_times_out_after_its_commit` fails without the fix. The script of the find passes.
