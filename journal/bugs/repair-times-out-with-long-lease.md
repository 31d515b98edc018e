# With a long lease, a repair times out before it merges damaged replicas

Found by an independent test of the operator's tools, model-labelled. With `lease_duration = "150s"`, corrupt metadata on every replica and a restarted manager,
each `fsck --repair` exited after 60 s with "no cluster manager answers" (3 of 3 runs), so the file system stayed unavailable. Leases of up to 60 s worked.

Cause: the election needs the merge. The check for mounted nodes before it takes 0.5 to 0.6 `base_period`, but fsck waited for a leader for a fixed 60 s.

Fix: it waits for two base periods if that is longer. Cost: with a lease above 30 s, fsck reports a stopped cluster later.

Test: `RepairWaitsForALeaderLongerThanALongLease`. The whole case takes minutes with real processes, so it was run by hand.
