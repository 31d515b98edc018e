# An open FIFO gives ESTALE after a remote rename and a local unlink

Found by an independent test of the fix, model-labelled. The bug is open.

A caller outside the daemon's PID namespace opened a FIFO, another node renamed it, and the caller removed the new name. `fchmod` gave ESTALE in 25 of 25 attempts.
It never did without the rename, or with the daemon in the initial namespace.

**Probable cause:** the new name gets another node id, and `run_removal` retains the handle only for that id.

**Regression:** no. An earlier build fails as often, so [the fix for removed FIFOs](removed-fifo.md) is incomplete. No released binary was run.

No fix was attempted, for lack of time. **Left to try:** retain the handle until the kernel has forgotten every node id of the inode.

`test_open_fifo_can_be_changed_after_a_remote_rename_and_a_local_unlink` is the expected failure.

Since `822319f6`, the daemon [refuses this set-up](../unsupported-callers.md).
