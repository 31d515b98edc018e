# Where the metanode role goes

## Problem

A file's role stayed with the metanode of its directory. If that node ran for 20 ms in every 320, the appends of the others fell from 2,288 to 106 a second,
although it had never opened the log. In the forecast, one core served both the log and the checkpoint. A prototype offered the role in the reply to an append, but the role came back.

## Options

The rejected options were judged by reasoning.

| Question | Options | Choice |
|---|---|---|
| Who decides | A user that sees slow replies; or the metanode | The metanode. A user cannot tell a slow metanode from a slow disk or watcher, and 700 users would all take the role at once. A handoff needs the slow node anyway. |
| What is slow | CPU load; request latency; or the lateness of a timer | The timer. A stopped or throttled process shows an idle machine. Stalls are weighted by their square, which gives the wait of a random arrival. |
| The users' loads | In every request, as in the prototype; or on demand | On demand. The delay needs a running timer, which an idle node should not have. All measurements also cover the same time, so mounts on one machine see equal loads. |
| Whom to ask | A sample; or all users | All, with a growing interval. A sample would miss three large machines among 700. |
| The transfer | `take_over`; or the metanode token alone | The token alone. `take_over` revokes the attributes from every node. |
| Queued work | Take the role back; or pass the work on | Pass it on. Besides the compactor, each queued directory change took the role back. |

Directories had their own rule and two protocol fields. They now use the same offers.

A relay's `kNotMetanode` made each sender avoid its relay for a lease period, so every move would have sent all appends straight to the new metanode.

## Results

With the throttled node above, on one heavily loaded machine, the log gets 2,216 appends a second against 2,810 without throttling (one run).

In three runs on 96 one-core machines, the log and the checkpoint each moved once, to different machines. A run had 220 to 470 refused requests and 95 lease confirmations
in all. The block servers of the checkpoint's metanodes used 0.9 to 1.5 CPU seconds, where those of machines with little such work used about 2. So placement by load needs no
knowledge of the roles. The gain of the moves alone was not measured, nor was a move with 700 nodes.

**Wrong guess:** the most idle machine is the best one. Placement by load equalizes idle time, so the choice was nearly random among machines whose speeds differ twofold.
In 15 runs with `O_WRONLY`, the checkpoint had 25 to 28 MB/s for each machine with appends of 40 to 70 ms, but 33 MB/s and 17 ms with the log's role on a fast core.
Each node therefore also times a short sort. The effect of that on separate machines was not measured by itself.

## The latency of an append

Means of two runs on 96 machines, with 4+2 stripes and 300 MiB for each:

| Part | ms |
|---|---|
| Network, relay and event loops | 21, 25 |
| Wait for the previous commit | 7, 9 |
| Token, and the change in memory | 0.7, 0.7 |
| Commit | 11, 10 |
| Announcement to the monitor | 21, 21 |
| Total | 61, 65 |

Each part is a round trip between busy machines, or a wait for one. Two waits can be removed: a relay can forward its next batch after 10 ms without a reply, and a metanode
can start its next commit after 3 ms, if each batch keeps only its own range pinned. These runs alternated, with wide stripes and 150 MiB:

| Variant | Mean append, ms | Until the end of the commit, at the metanode | Checkpoint, MB/s for each machine |
|---|---|---|---|
| Neither | 46, 51, 61 | 8, 16, 19 | 19.1, 22.4, 21.3 |
| Both | 42, 40, 58 | 13, 11, 21 | 23.7, 23.2, 20.3 |
| Neither, all appends relayed in groups of 32 | 53, 62 | 26, 41 | 20.6, 21.2 |
| The same with overlapping relay batches | 47 | 19 | 21.3 |
| The same with both | 56, 49 | 30, 18 | 21.4, 21.0 |

The metanode's machine differs between runs, and hides most of the effect. Overlapping commits did not clearly shorten the part at which they aim, and were removed; the commit
"Overlap the commits of append batches" has them. The relay's part stays, on weak evidence: it needs no new invariant, and with 700 nodes nearly every append is relayed.

The announcement cannot overlap the commit. After a crash of the metanode, a kernel would have a size that the file never had.

## A node that barely runs

With a few milliseconds in every 1 to 2 s, the role left after about 20 s. **Wrong guess:** that would keep appends within 60 s. The node was still a watcher, and on
nodes that also tailed the log with `sendfile`, appends took up to 111 s, against 55 s on the others. A direct write invalidates pages under the inode lock, and waits there for the page of a stalled READ.

- The next write in the lock's queue arrived long after the previous reply, and got a new timeout. `CallTimer` now extends a write's stall by that of such a READ. This alone left 68 and 111 s.
- The waiting write has no request that could fail. So the stalled READs of the file now fail at that write's timeout.

With both changes and the marker for slow watchers, the longest append on a healthy node took 10 to 16 s in five runs, and 24 and 41 s in two where the slow node was a watcher too.
None of those appends reached its timeout, so only unit tests cover the two changes.

## Polling ranks

Four ranks that raced appends against truncations took 16.9 s if they polled at their barrier, and 6.7 s if they slept. A size correction waits until the last reply has been applied,
and a thread that never blocks proved that only by 20 ms of CPU time. A lower limit would weaken the proof, because the counter lags by a tick. SETATTR and WRITE are applied under the inode lock, so an agent that
gets that lock is an exact proof. With it, two runs took 8.6 and 8.4 s against 7.1 and 6.9 s, on a heavily loaded machine.

## What remains

When all ranks race to create one file, each `open` sends 8 to 10 requests to one metanode, and waits six times for a token. On 96 machines its median is 160 to 420 ms.
