# Request leases again, and an unknown outcome for aborted calls

Built in `b98c3e32`. It follows [the first design](late-effects.md) and [its replacement](bugs/late-effect-after-abort.md).

## Problem

`2441df90` made the metanode confirm every append and directory change with its sender, under the inode lock, and made every `stat` ask all writers. Appends fell to 0.71 and 0.58 of their rate, together
with other fixes, and `fstat` of a file with writers to 0.3. In the main job, 700 nodes append after every step while a monitor polls, so both are on the critical path.

All of that served one case: a call that the kernel ends without the daemon, after `umount -f` or SIGKILL for the daemon and its supervisor. A model-labelled review of the known issues noticed that the case was still not exact. Copies on other
nodes missed the extension of a dead writer, and a split call of a killed daemon returned a short count. [Neither has a remedy](bugs/late-extension.md) in FUSE.

## Options

| Option | Verdict |
|---|---|
| Batch the confirmations through the relays | Not built. It saves messages, but not the round trip under the lock, and does nothing for `stat`. |
| Confirm beside the commit | Not built. A refusal then arrives when the record is durable. So the replay must skip unconfirmed records, and the confirmation must be durable before the reply: two serial steps under the lock again, and a new log format. |
| Keep the confirmations as a setting | Not built. Two protocols, for a guarantee that has two holes anyway. |
| **An aborted call has an unknown outcome until its node is recovered** | Chosen. No promise covers such a call, a program can recognize ECONNABORTED, and a power loss has the same contract. |

## Why it is not a revert

Three other fixes depended on the confirmations.

**The report of a late append.** The metanode learned from the confirmation that a call was late. A lease now ends when its call becomes late, so a late append is still confirmed. As a side effect, a lease ends at
least 27.5 s before its call's timeout, where the first design had a margin of 1/16. The clock rates now matter only for a failure before the deadline, such as an expulsion.

**The watcher's fetch after a report.** It must wait for the stalled change, and did so because every query asked all writers. The first design's remedy for a write near its deadline, a delegation before the record,
does not help here: the first report concerns a write that was admitted long before its deadline.

| Option | Verdict |
|---|---|
| A delegation before each late write, in a loop | A recall that crosses the grant voids it, so a fast monitor can starve the writer. |
| The metanode lists the writer as delegated, without a grant | Deadlocks, by reading: a report can start a recall, and the writer answers no recall until its change is logged. |
| The reporter of a stall tells the metanode | The usual cause of the stall is that it cannot reach the metanode. |
| **A request that makes the next query ask all writers** | Chosen. It needs no generation and no loop. A late writer sends it, and so does a watcher before its fetch. A new metanode asks all writers anyway. |

My first version let a recall wait until the node had no blocked change at all, as before. With an `operation_timeout` under 9 s every write blocks recalls for a round trip, so overlapping writes could starve a `stat`. I found that by reading, and two tests with real writes did not reproduce it, probably because the writer regained its delegation first.
A recall now waits only for the blocks that exist when it arrives. A later block sends its own request.

The recall interval was two base periods, and is now a constant of 8 s. With the old rule, a lease above 18 s would have made every write urgent.

**SIGTERM.** A stop failed its calls after about 14 s, and their writes appeared with the replay. The daemon cannot wait for its own recovery in bounded time, but the supervisor already does that for a killed daemon. So the daemon leaves such a
request unanswered and closes the supervisor's socket. It does so before it waits for its kernel notifications, which may need a lock of the unanswered call. For the same reason, the supervisor now fails the changes by a reply, and not by closing the device.

The first design also ignored a paused virtual machine, whose clock stands still. The metanode now adds the time that `PauseDetector` has found to the age of a lease and of a recall.

## Gain

Calls per second on 4 mounts and 3 block servers in memory, in three alternating runs of 3 s, at a load average of about 50 on 32 cores. Before is `8b57a552`. The build after also had unrelated changes of the FUSE layer.

| | Before | After |
|---|---|---|
| Appends of 64 bytes to one file | 1,805, 2,063, 1,889 | 2,558, 2,607, 3,082 |
| Creations in one directory | 874, 885, 839 | 904, 1,035, 1,081 |
| `fstat` of a file with three writers, each with 100 writes a second | 1,390, 1,057, 1,291 | 4,943, 5,012, 5,770 |

The leases affect only the first two rows, and the recall only the third. Separate machines were not measured.

## Costs

- A sender reads the metanode's clock in a call of its own, at most every 4 s. A rank that appends more rarely still pays two round trips, but the first is outside the lock.
- After a move of the role, each sender's first change is confirmed, because its lease names the old metanode.
- A polled file gets one recall from all writers every 8 s.

## Tests

`simulate --timeouts` sets `operation_timeout` to an hour, so every call with a timeout is late, and would never have had a lease. `--operation-timeout 1` makes only the last 0.5 s late.
In that mode, 150 seeds and 500 more with `--delays` had no violation. Without the lease check, 3 of the first 5 seeds fail. Without the periodic recall or the recall request, none of 150 does, so only directed tests cover those two.
The four seeds of known stalls now pass. That is the changed timing, and no fix.

Two tests of a lease's end passed at first without a lease: the fixture's first append had been redirected, so the sender had no clock sample. They now assert that a lease was granted. Each of the eight new or restored guards fails its test when it is disabled.

`spec/writer_recall.pml` models the order of the block, the request and the second check.

## One entry point

The deadline check, the late report with its second check, the reservation and the set-id check were sequenced by hand in five classes. `ChangeAdmission` now has them. One method for all changes did not fit: a reservation must precede the pins (I6), the check must follow them, and a late report
must unlock the inode in between. So there are two steps, and all three forms of the second end in `check_changes`.
