# A stalled unlink passed with a revoked directory permission

A model-labelled review suspected it. We first thought that it needs a thread that is preempted for 5 s, and had no reproduction.

That guess was wrong. `unlink` checks the directory, and then waits for the inode lock of its file, which a slow append can hold for any time. The test blocks an append with `userfaultfd`.
Another node removed the write permission, and still saw the file 5 s after its `chmod` had returned. The `unlink` then succeeded. On a local disk, the `chmod` waits for the directory's lock.

The daemon trusted the kernel's check again 5 s after it had noticed a change.

| Option | Verdict |
|---|---|
| A longer delay | The wait has no bound. |
| The permission version of each thread's last GETATTR | A rename checks up to four inodes, so each thread would need a list. |
| **No approval for the first request that holds the inode lock after a change** | Chosen. The kernel holds that lock from its check to the reply, so at most one such call has an old check. |

That request can cost one read of `/proc`.

A caller outside the daemon's PID namespace at first still passed, because the assumed credentials got the approval back. We feared that a user who needs a supplementary group would otherwise see ESTALE after each remote `chmod`.
But only `link`, `unlink`, `rmdir` and `rename` take a second lock after their check, and the kernel repeats all four after ESTALE. So these now get no approval. Such a user pays one retry, and sees ESTALE only if another race has used it.

A caller with a thread id and assumed credentials keeps the approval. It may be overlayfs or the NFS server, for which we have not verified a retry.

Tests: `test_stalled_unlink_obeys_a_revoked_directory_permission` and `test_stalled_unlink_outside_the_pid_namespace_obeys_a_revoked_permission` show the fixes, and
`test_supplementary_group_outside_the_pid_namespace_works_after_a_remote_chmod` the retry.
