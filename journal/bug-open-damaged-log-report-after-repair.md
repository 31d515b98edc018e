# A damaged log is reported after a clean repair and a crash

Seen by an independent test of the fix for [lost region tables](bug-lost-region-table-trims-intact-shards.md), model-labelled.
Three of six disks were zeroed in a running cluster with a fault tolerance of 1. `fsck --repair` and `scrub` ended clean.
After a crash of all processes, `status` reported "the logs of 1 members are damaged", and `fsck` found leaked log blocks. The crash made no further file unreadable.

It was seen in one run, and in one run of a build from before that fix, so that fix did not cause it. No release was compared.

The cause is unknown. No test or fix was attempted, for lack of time.
Left to try: check whether the running leader's log lost blocks with the disks, and whether the repair skips that log because its owner is alive.
