# A holder without a visible descriptor stopped the mount without end

A known issue of release 0.5.0. It is only partly fixed.

A descriptor in a socket message or an io_uring instance keeps a `flock` lock, and `/proc` does not show it. The timeout of a lost lock then found nobody to terminate.
On a running mount, the missing RELEASE proves that the lock is held, so the timeout now terminates its requester and that process's descendants.
`test_locker_without_a_visible_descriptor_is_terminated` fails with release 0.5.0.

A requester that has exited, or holders that keep forking, still escape (`test_timeout_ends_a_hidden_lock_whose_requester_has_exited`, an expected failure). Neither of these options was built:

| Option | Objection |
|---|---|
| Terminate the requester's cgroup | It can be a login session or the whole machine, so it [terminates unrelated processes](lost-lock-timeout-kills-readers.md). |
| After the timeout, fail only the calls of the requester's user | A job with several user ids could write without its lock. |
