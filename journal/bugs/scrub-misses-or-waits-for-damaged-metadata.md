# A scrub passed, or never ended, although every replica of some metadata was corrupt

Found by an independent test of the operator's tools, model-labelled, after [the first fix](scrub-passes-with-lost-metadata.md).

1. A scrub that followed an interrupted one printed "0 corrupt" and exited with 0 (2 of 2 runs). The servers had dropped the entries, but report that no replica has them only about 4 s later, and the command did not wait.
   It now waits for up to 9 s, three times `kCatchUpTimeout`, while a server catches up. So a scrub beside an ordinary catch-up takes that much longer, and still succeeds.
   We first used the lease period, but the report does not depend on the lease.
2. After a mounted node had written data, the scrub never ended (3 of 3). The leader's data step needs the damaged replica set, and the check came only after the last step.
   While a step is pending, the command now asks the block servers every 5 s, and fails if they report such damage. It then prints no counts. We rejected a timeout for the step, because slow disks would give false errors.

Tests: `test_scrub_fails_if_an_earlier_scrub_has_just_dropped_every_replica` and `test_scrub_ends_if_its_data_step_needs_damaged_metadata`. Both fail without the fix.
