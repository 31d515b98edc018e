# The daemon read the `/proc` of another PID namespace

A developer's lead, model-labelled: under `unshare --pid` without `--mount-proc`, an orphaned job escaped a lost lock.

## Cause

Requests and system calls use the ids of the daemon's namespace, and that `/proc` has those of the host. So each inspection of a caller inside the namespace read an unrelated task, or none:
its ancestors, descriptors, credentials and system call. `process_vm_readv` would then apply that task's addresses to the true caller. `gyrefs cluster` read the state of its daemons in the same way.

## Options

| Option | Verdict |
|---|---|
| Refuse to start | Such a mount works in every release. |
| Treat each caller as hidden | Safe, but large appends fail, and a lost lock refuses the whole user. It is the fallback. |
| Translate each id through a pidfd | Needs Linux 6.9 for threads, and a second translation for parents. |
| **A detached proc mount from `fsmount`** | Chosen. It is in no mount table. It needs Linux 5.2 and `CAP_SYS_ADMIN`. |

`NSpid` in `/proc/self/status` shows the mismatch. The searches for mounts and for `splice` readers keep using `/proc`, because they take their ids from it and see more processes there.
A daemon with a matching `/proc` pays nothing.

## Tests

`test_caller_is_inspected_in_a_container_with_the_proc_of_the_host` and `test_orphan_beside_a_daemon_in_a_container_is_refused[proc_of_the_host]` in `tests/system/test_lost_locks.py`.
Without the fix, the second passed with the lowest ids, and refused an unrelated job with ids above 300. Tests with `RWF_APPEND` and with an append of 20 MiB passed without it, so no wrong byte was shown.
The daemon's fallback has no test in such a namespace.

## `gyrefs cluster` without the detached mount

An independent test of the change, model-labelled, ran it without `CAP_SYS_ADMIN`. It took each missing file for an exit, so `status` showed 9 of 9 daemons as dead, and `down` stopped none and succeeded.
Signal 0 cannot detect a reused id, so `down` could then kill another process. The commands now fail there with a message instead. That includes `up`, whose daemons no command could stop.
Test: `test_command_fails_without_a_proc_of_its_pid_namespace` in `tests/system/test_cluster_command.py`
