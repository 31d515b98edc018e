# A node without links to the block servers rejoins and blocks its own recovery

An independent partition test, model-labelled, found it in 4 of 4 runs, and in caab361 too. No data was wrong.

A node writes and polls a shared file and private files, and loses its links to all block servers. A call of a healthy node stalls for 37 s, above the 30.7 s of `get_max_stall_duration`. Complete isolation costs 4.3 s.
If the leader restarts after 33 s, the call gives EIO after 55 s (2 of 2 runs).

## Cause

1. The node reports itself after 13 s, is expelled, and rejoins without a check of its links.
2. The replay of its writes waits until the new incarnation is expelled. By the code, that one has become the metanode of a private file, and cannot load the inode.
3. It reports itself again, but `ReportArbiter::report_stalled` ignores reports for 24 s of a recovery, which here waits for the reporter.
4. The history of `AdmissionControl` expires in those 24 s, so the third incarnation joins at once too.

## Fix

1. At its expulsion, a node notes the unreachable replicas of its oldest metadata operation. It rejoins once at most `f` of them are unreachable, or all of those are down for the leader too.
2. The leader accepts a node's report of itself during a recovery. That covers a restarted daemon, which has no such list, and the recovery of another node. The other exemptions stay, so an outage of the disks expels nobody.

The original case now stalls for 12.1 s, and for 13.1 s with the restart of the leader, without an error on a healthy node. The 12 s before the first report are unchanged.

Probing all block servers before every join was rejected: 700 nodes would open 490,000 connections at a start. The wait also ends if no leader answers,
because the standby managers detect an unreachable leader by the join requests.

Cost: the node serves nothing meanwhile, also no files whose disks it reaches. It rejoins up to about 5 s after the repair of its links.

Tests: `test_rejoin_without_disk_links_fails_no_remote_call` and `DiskLinkTest`. The first version of `NodeThatBlocksARecoveryIsExpelledAtItsFirstReport` passed without the fix.
It now gives the metanode role to the partitioned node beforehand, and took 28 s without the fix.
