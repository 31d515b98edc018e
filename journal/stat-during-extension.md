# A `stat` beside hundreds of writers

## Problem

The monitor's median `stat` took 230 ms on 253 machines, and 228 ms on 64 machines with 4 ranks each. Its LOOKUP and its GETATTR each made an exact query. A query had two rounds over all
[streaming writers](streaming-writers.md): a recall, whose answers waited for each writer's log, and then an announcement of the size and of the time that it showed.
The registration of a watcher and a read past the end also recalled every time delegation, although they need no time.

## Options

| Option | Verdict |
|---|---|
| The writers report their times again | 2,500 calls a second on 253 machines, which saturates the metanode's machine |
| The recall carries a time in the near future, which later writes exceed | One round. But a file that a rank writes next would look older than the checkpoint. |
| Bound each writer's clock from its reply, and skip the second round | The modification time would depend on clock rates, and on the pause of a virtual machine. |
| Let the recall start a new step of `FileTime` | With skewed clocks, the time that `stat` shows would go back. |
| **Show a unique time while a write is known to be in progress** | Chosen |

A `stat` that overlaps a write need not show a time that lasts, because that write explains the next change. With two watchers, a reported size above the announced one proves such a write.
The metanode shows a time T, and commits T + 1 ns. Every later `stat` then differs from this one, whatever the writers' clocks say, so no writer has to be asked or told. `spec/sizes.pml` finds a
counterexample without either half of that rule. A write in progress on the caller's node is no such proof: it can return before the request arrives.

Two smaller changes shorten the other queries. A query of the size alone recalls only size delegations. A recall waits for a writer's log only if it asks all writers, or recalls a size delegation.
For both, a write near its deadline now requests the recall from all writers even with a time delegation.

## The size that it shows

The first version showed the last announced size, and so waited for no watcher. That is linearizable, but it had two costs:

- A kernel inode that was created during an announcement got the older size, and no further notice. This was found by reading, and needed a further field in each node.
- Simulator seed 2021 with `--delays` reported a `stat` below a size that some kernel already had. `FIONREAD` can show that size without a request.

So the `stat` shows the size of the last announcement in flight, and waits for its end. That is less than one round, against two and the wait for the next announcement to start.
The simulator reaches this path in only 2% of its seeds, and the unit tests cover its two guards.

## Measurements

The changes were not timed one by one, and the runs include [the lookup of an open file](open-storm.md), which removes one of the two queries, and the [packet classes](packet-classes.md).

| Median `stat`, ms | Before | After | Batches without a round; recalls |
|---|---|---|---|
| 253 machines, 1 rank (one run) | 230 | 101 | 195; 164 |
| 253 machines, 4 ranks (one run) | Not run | 180 | 49; 101 |
| Shaped network at 20 MB/s, 22 machines x 4 ranks, 3 ms | 167 with the lookup alone | 34, 45 | |

The target of 50 ms on 253 machines is missed. Only a third to a half of the queries there found an extension in progress, and the others still need two rounds. With one rank, the metanode
had also [up to 56% of steal time](slow-machines.md). A next step is to let a query wait briefly for the next report before it starts a recall, or to let a writer report that it has begun a write.

## Who needs to hear of a size

Every node with a readable descriptor does, because `sendfile` and asynchronous reads stop at the cached size without a request, and the daemon cannot know which thread will call them.
The wait is rarely on the job's critical path, though. On 64 machines with one rank each, the median machine waited 5.3 s of its 25.5 s for sizes, and the slowest 0.01 s of 37.2 s: it writes below
sizes that others have announced. With a barrier, the last rank to finish has the highest offset in only one step of N.

A slow watcher that writes nothing is different: a monitor at another site delays every append to the log by its round trip. [The marker for slow nodes](size-marker.md) measured only the event loop, because the time of an answer
seemed to prove nothing. It does with three conditions: the watcher subtracts the time for its kernel, 32 consecutive answers take 50 ms, and at most a quarter of the other watchers are that slow.
Machines with 60% of steal time have round trips of about 20 ms, and stay watchers. They are also the slowest writers, so dropping them would not end the job earlier.

In the shaped network with 2 of 22 machines 60 ms away, two markers were set, and every byte was verified. The gain was not timed.
It makes calls of a healthy node inexact, so it needs `use_size_marker`.

The interval between overlapping announcements was 20 ms for any number of watchers, which added up to 20 ms to an append beside one monitor. It is now 0.25 ms for each watcher, up to 20 ms. That was not measured alone.

## One way to call many nodes

Only size notices had relays. A `chown`, the rename of a watched directory, and a write to a file that 700 nodes had executed each made 700 calls from one machine, at 0.4 ms each.
`HolderCalls` now sends all four. The relay forwards the serialized request by its method id, so a new type needs one line. A relay [below the services](not-merged/call-relays.md) would also cover requests to the managers,
but it delays each by a batch interval. The poll of the quota manager still calls each node itself.

## A pending write as the proof (reverted)

On 253 machines, over half of the queries found no extension in progress, because the leading ranks had finished or were between two announcements. The assumption was that any write in progress explains a unique time just as well.

| Option | Verdict |
|---|---|
| Wait briefly for the next report | Writes below the announced size send none. |
| A flag in the flush batches | A message that arrives after the `stat` may have been sent before it, and its write may have returned. |
| A flag in the answers to the recall | It saves the second round, but the first still waits for the slowest machine. |
| **Ask four writers that were writing at the last recall** | Merged, then reverted: one round trip to a fast node. |

Only a write that had not taken its time counted. One that is already logged could precede a `utimes`, whose time the `stat` would then replace. `spec/sizes.pml` had the rule, and found a counterexample without the question.

On 700 machines the median `stat` took 36 ms, and 29 ms in a second run. That also includes [a metanode on an idle machine](hot-metanodes.md), and the two were not separated.

### Why it was reverted

A pending write can still fail. The metanode had then shown T and committed T + 1 ns for a write without effect. With `997d21df`, `simulate --seed 47300589 --timeouts --operation-timeout 1`
reported a change time that advanced by 2 ns without a change. The design had accepted this, because ext4 updates the times before a write can fail. But the simulator's checker requires
unchanged times after a call without effect, and the model missed the case because its writes never fail. An extension has no such problem: its size is announced only once it is durable.

| Option | Verdict |
|---|---|
| Count only writes that are logged | They have taken their time, which can precede a `utimes`. |
| The writer replies once its pending write is durable | The `stat` waits for a payload write and a log write. It needs a new ordering rule against `utimes`. Not built or measured. |
| A failed write restores the times | A `stat` has already shown T, so the time would go back. |
| **Recall the delegations unless an extension is being announced** | Chosen |

`PendingWriteTest.WriteThatTimesOutWithoutEffectChangesNoTime` fails with the mechanism. The 36 ms and 29 ms above were measured with it, and the latency on 700 machines without it is unmeasured.
The mechanism is in [stat-during-pending-write.patch](patches/stat-during-pending-write.patch), with base commit `f19af488`.
