# Open: a write from outside the PID namespace clears a set-group-id bit that ext4 keeps

**Found by** an independent comparison with ext4, model-labelled. A file has the mode 2660, and its writer has the file's group as a supplementary one. The mode becomes 0660.

**Cause:** without group execution, a write clears the bit only if the writer is not in the group. A request has no supplementary groups, and `/proc` does not show a thread outside the daemon's PID namespace.
So `assume_credentials` assumes none.

**Not fixed.** The opposite assumption would keep the bit for a writer that is not in the group, which is the less safe error. By reading, the flag of the WRITE shows only the lack of `CAP_FSETID`.
Nothing was built.

**Test:** `test_group_member_outside_the_pid_namespace_keeps_the_set_group_id_bit`, an expected failure.

Since `822319f6`, the daemon [refuses this set-up](../unsupported-callers.md).
