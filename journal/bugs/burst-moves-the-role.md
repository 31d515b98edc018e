# The main job failed with 128 ranks on each node

Found by an independent scale test, model-labelled: on 253 machines, 976 and 2,990 calls gave EIO in two runs without a fault, and calls took up to 86 s.
An independent overload test, model-labelled, reproduced it on one machine, found the three causes below, and wrote the first fixes.

| Cause | Fix | Test |
|---|---|---|
| The "one user" rule offered the role after 8 consecutive changes by one node, if the metanode had not opened the file. A spare node never has, and the ranks of one mount send such bursts. The offer was not logged, ignored the settling time, and reset the count of recent moves. Each move stalled all ranks, which caused the next burst. | The sequence must span the settling time, which every offer now passes and prolongs. Every offer is logged. | `KeepsTheRoleDuringBurstsOfOneNodeUntilThatIsTheOnlyUser`, `DirectoryStaysDuringBurstsOfSeveralNodes`, `BurstOfOneNodeDoesNotMoveAWidelySharedFile` |
| A new metanode read the cold leaves of a write batch one at a time, under the inode lock: up to 181 pages in one tenure. | `Tree::visit_lower_bounds` reads up to 256 missing pages at once. | `ReadsTheColdLeavesOfSeveralKeysConcurrently` |
| Each write that had stalled for 27 s sent a notice to every node: 6.6 million notices for 259,000 writes. | The requests of a mount that stall together share one report, which may start 1/16 of their time later. | `test_writes_that_stall_together_share_their_report` |

## What was tried

That test ran 48 or 64 mounts with 128 ranks and a round trip of 20 or 30 ms, with builds in turn.

| Build | Failed runs | Longest write | Moves |
|---|---|---|---|
| `5e99bc4a` | 11 of 13 | 62 to 82 s | 29 to 32 |
| Only the concurrent reads | 4 of 5 | 67 s | 42 |
| Only the shared report | 1 of 2 | 60 s | 34 |
| Only a span of 4 s on a spare node | 0 of 8 | 8.9 s | 2 |
| All three | 0 of 6 | 8.9 s | 2 |

Faster moves alone made the role move more often. The first fix applied only to a spare node. But a directory in which all ranks create files has the same bursts, so the rule
now covers every role that has come through an offer. The first move of an inode still needs only the count, so a single user gets its role as early as before.

We expected a `stat` to starve while `chmod` calls of many nodes take the role in turn, because a size query starts again after each move. It does not: with 12 such nodes and a round trip of 4 ms, it took
at most 371 ms, one turn of all nodes. `StatEndsWhileAttributeChangesMoveTheRole` keeps that bound, and needed no fix. Offers cannot starve it either, since their distance doubles up to 32 s.

## Cost

The second node that uses a directory alone sends its changes to the first for 0.5 s, or up to 32 s after a series of moves, at one round trip each.
A metanode logs one line for each offer, so a job with a file for each rank can log one for each file.
