# The loss of one claim in a lapse cancelled the release of any lock

Inferred by a review of the code, model-labelled, and then reproduced in the simulator. If another node began to execute a file that a lapsed node had open for writing,
`resume_session` failed all calls, because a call does not say on which claim it relies. That included a pending unlock of another file, which nobody repeats, so the lock stayed held.
From reading, it also leaked the handles of pending closes, and made `FileReopener` fail the writable descriptors of unrelated files.

A call without a deadline now continues. Those are the releases, the lock waits and the calls of `FileReopener`, which rely on a claim only through a handle, and that handle fails by itself.

Test: `LapseTest.ReleaseOfALockOutlastsTheLossOfAClaim`, which fails without the guard `release_after_lost_claim`.
