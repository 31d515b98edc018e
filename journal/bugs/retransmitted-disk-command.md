# A retransmitted disk command undoes a later one

Found by an independent test of the operator's tools, model-labelled. Packets from `disk add X --no-wait` to the standby manager were lost for 2 s. The command and `disk remove X` succeeded, and the leader stopped.
The kernel retransmitted the request of the exited command to the new leader, and X was in the disk table again (3 of 3 runs).

Cause: only REMOVE had a precondition. [The earlier fix](standby-repeats-disk-command.md) removed the delay inside the standby, but not that in the network.

Fix: each request has the epoch of the command's view, and the leader refuses it with EAGAIN if the disk table is newer. A command that still runs fetches the view, and repeats its request.
The leader checks only on arrival, because a replacement changes the table twice, and [moves change it meanwhile](replacement-starved-by-moves.md).

Cost: one field, and one more request for `disk add`. By reading, a request that had no effect, such as the addition of an active disk, is refused after a later change too. `UpdateDamageRequest` still has no precondition; no replay of it was shown.

Test: `DelayedDuplicateOfAnAdditionDoesNotUndoADrain`. It needs the new field, so the failure without the fix was shown with real processes and packet loss.
