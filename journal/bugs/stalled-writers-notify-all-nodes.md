# After a long outage, every writer called every other node

Found in release 0.5.0 by an independent test of scale, model-labelled.

500 nodes wrote to one file, and were cut off for 45 s. 364 writes failed with EIO, the longest took 87 s, and the daemons' descriptors rose from 32,004 to 334,289. With an `operation_timeout` of 120 s, all writes succeeded. All daemons shared 10 cores.

## Cause

After half of its timeout, each stalled change ran `SizeNotifier::report_stalled_change`, which called all nodes that have the file open. A late change did so again before it took effect, and a failed one a third time. All senders chose the same relays. Those timed out, and the senders then connected to every node.

## Fix

All three kinds of report now pass through `StallReporter`. It combines the reports of a node, and sends them to a coordinator, which combines those of all nodes. That includes the reports for overwrites, which a concurrent truncation can turn into extensions.

| Option | Verdict |
|---|---|
| The metanode as the coordinator | It can be the cause of the stall, and the search for it waits for the recovery of a dead one. So it would need a second mechanism as a fallback. |
| A coordinator from the cluster view, without a list of the holders | With a file for each rank, every report would cost a call to an unrelated node. |
| **The holder of the open token with the lowest incarnation** | Chosen. Nodes that resume get higher incarnations, so the choice is stable during a resumption. |
| A `Batcher` | A batch that waits for a silent watcher would keep later reports from all other watchers. `ReportBatcher` lets batches overlap, at an interval that grows with their number. |
| A notice that covers all changes of the next seconds | Not built. It would save the round trip of each late write, but keep the size marker for longer. |

The review also suspected a report for each EIO of a descriptor from before an expulsion. By the code there is none: that error is `kHandleExpired` until the reply is encoded.

A report takes one more hop if over 4 other nodes have the file open, and waits up to 50 ms for its batch on each level. A paused coordinator delays it by 1 s, as a paused relay does. A change that does not stall sends nothing more.

The first version doubled the delay after each coordinator. An independent test, model-labelled, paused the first four under a lease of 120 s and an `operation_timeout` of 8 s. The report then came after the timeout, and `sendfile` missed the extension.
Now a coordinator that answers no probe doubles the index instead, so the report passes `n` silent ones after about log2(`n`) + 1 delays. `PassesManySilentCoordinatorsBeforeTheirLeasesEnd` fails without the guard `silent_coordinator`.

The run on 500 mounts and 8 cores could not be judged on the available machine, whose load average was 300 to 900. In four runs on 8 shared cores, the leader lost its lease and the writes timed out before their nodes had resumed; the sampled node had sent no notice.
The control with an `operation_timeout` of 120 s failed there too. The daemons ended with at most 49,524 descriptors.
One run on all 32 shared cores had no error. Its last write ended 7.9 s after the outage, and the descriptors rose from 27,994 to 32,005. The old code also passed on 32 idle cores.

## Tests

`CollectiveCallTest` simulates 200 nodes with two ranks each. It counts all frames from the end of an outage of 45 s, including those of the resumption.

| | With the guard `stall_report_coordinator` disabled | With the fix |
|---|---|---|
| Frames for each call, writes | 566 | 129 |
| Frames for each call, appends | 287 | 121 |
| Broadcasts for 200 reports within 1 s | 200 | At most 22 |

`StallReportTest` covers the order of the answer, a paused coordinator and a silent holder.

These replace an expected failure that allowed 48 notices among 12 mounts. That bound was a wrong guess. It counted only one broadcast, but the watchers' fetches also cause recalls and announcements. The 12 mounts sent 193 notices before the fix, and 107 with it.

On 8 otherwise idle cores, the reproduction with 500 mounts then passed (one run): every write succeeded, the last 6.2 s after the outage, and the daemons' descriptors rose from 27,734 to 30,957.
