# A node without links to the block servers rejoins and blocks its own recovery

Open. An independent partition test, model-labelled, found it in 4 of 4 runs, and in caab361 too. No data was wrong.

A node writes and polls a shared file and private files, and loses its links to all block servers. A call of a healthy node stalls for 37 s, above the 30.7 s of `get_max_stall_duration`. Complete isolation costs 4.3 s.
If the leader restarts after 33 s, the call gives EIO after 55 s (2 of 2 runs).

## Cause

1. The node reports itself after 13 s, is expelled, and rejoins without a check of its links.
2. The replay of its writes waits until the new incarnation is expelled. By the code, that one has become the metanode of a private file, and cannot load the inode.
3. It reports itself again, but `ReportArbiter::report_stalled` ignores reports for 24 s of a recovery, which here waits for the reporter.
4. The history of `AdmissionControl` expires in those 24 s, so the third incarnation joins at once too.

## Fix left to try

No fix was attempted, for lack of time. Let a node that reported its own isolation reach a quorum of the block servers before it rejoins. Alternatively, accept a node's report of itself during a recovery.
Neither may prolong an outage in which no node reaches the disks.

The expected failure is `test_rejoin_without_disk_links_fails_no_remote_call`. Its `operation_timeout` of 32 s turns the stall into an error.
