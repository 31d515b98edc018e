# A failed call has no later effect

The request leases and the limit of a forced unmount were later [replaced](bugs/late-effect-after-abort.md), and then [restored](request-leases.md).

## Problem

An append that had returned EIO appeared seconds later, even after a later truncation. `Node::run` answers the caller at
the deadline and lets the operation run on, and the old protection was a check at 90% of the timeout in some operations.
Reading every change gave seven ways around it:

| Way | Cause |
|---|---|
| Append | It had no deadline at all. |
| Directory change | Its timeout was relative, and restarted when a delayed message arrived. |
| Expulsion, daemon death | Calls failed at once, while the metanode's view still listed the sender for up to 10 s. |
| Shutdown | A cancelled request was answered, and its operation ran on during the handover. |
| Write that is stuck in the log | Reads waited for its pin, but `stat` reported only durable writes, so the size grew after the failure. |
| The writer's own page cache | It was invalidated after the write, and its cached size was raised only by a successful reply. |
| Lock | A late grant was kept until the file was closed. |

The rule is now I14: a change whose call fails is ordered before every later call, or never takes effect. The change
need not be durable by then. It suffices that every observer waits for it, which its pins and locks already ensure. So each
change needs one check, made under those locks, that its call has not failed yet.

## Options for a remote metanode

Without a clock or a second round trip the check is impossible: a metanode cannot tell a prompt message from one that was
delayed past the sender's deadline, and any read that it has served since its last exchange with the sender may have started
after the failure. Only the last option was built.

| Option | Verdict |
|---|---|
| A timeout in doubt ends the incarnation | Not enough. A sender that is cut off cannot learn that it is fenced, and a new leader assumes that all leases were just renewed. It also fails every open descriptor. |
| The sender cancels the request | The cancellation can be delayed like the request. |
| The metanode locks, and always asks the sender | Needs no clock, but adds a round trip inside the critical section of every group commit. |
| The deadline on the metanode's clock, with refusal after it | One round trip. But after a daemon's death its calls could be failed only at their deadline, up to 55 s later. |
| A short validity, with refusal and a retry | A metanode whose queue is longer than the validity refuses everything for ever. |
| **A short lease, and a question to the sender once it has ended** | One round trip when prompt, progress at any delay, and a dead daemon's calls can fail after 3.3 s. |

The lease is a fence by time, with the margin of 1/16 that the other leases have. If a clock violates that, a change can be
late, but nothing is corrupted: the metanode stores a refusal in the sender state, and the sender frees the extents of an
append only after that. An unrecorded refusal would have been simpler, and would have made the block map depend on clocks.

The sender samples the metanode's clock with a call of its own, at most once per lease period. A clock in each reply would
have saved that call, but a rank that appends once per minute would then be asked under the lock each time.

The deadline reaches the checks through the coroutine chain (`GetCallDeadline`). A parameter would have had to pass through
every method of `FileSystem`. A spawned task has no deadline, and aborts if it asks for one, so a change cannot lose it silently.

## Cost

8 mounts appended 64-byte records for 4 s, alternately before and after the change, on a machine with a load of 50 on 32
cores. No append needed a confirmation. The difference is within the noise of that machine.

| | Appends | Node CPU per append, us |
|---|---|---|
| Before | 30,274, 31,273, 24,587 | 247, 249, 285 |
| After | 33,541, 24,386, 22,460 | 240, 270, 305 |

## What the tests found

`simulate --timeouts` gives three quarters of the calls a timeout between 0 and 26 s, and ends a failed call in the history
at its return. Without the request lease or the local check, one of the first 8 seeds fails; without the wait in `stat`, one of
the first 47. The waits at an expulsion and after an error in doubt were not detected in 200 seeds, and have directed tests.

| Run | Seeds | Result |
|---|---|---|
| `--timeouts` | 1,500 | No violation. 63,981 operations and 24,233 requests were refused as late. The search reached its limit in 41 seeds. |
| `--timeouts --delays`, first version | 600 | 2 leaked a lock |
| `--timeouts --delays`, with both fixes below | 2,400 | No violation. The search reached its limit in 79 seeds. |

- The lock request checked its deadline and then spawned the task that sends it. A delayed task sent it after the caller had
  failed and unlocked. I took that for the only cause; a second one was a grant that arrived before the delayed timer had run.
  Both decisions are now made at the message itself.
- Storing a refusal would have leaked its extents if the sender died before it freed them, because replay took the stored
  sequence number for an applied append. EFBIG had had the same leak.
- Releasing a late grant only on its arrival would remove the lock of the application's retry, which is behind it in the stream. So
  the releases are sent at the timeout, and a call whose grant they cross asks again.

## A write whose report is lost

A write without a delegation is logged while its report travels. The first design assumed that within three lease periods the report arrives, or the
writer or the metanode loses its lease. That is true, but not sufficient. After an outage of the managers, the next leader gives every member a whole
lease, a dead one included. A write had then failed at its timeout, a `stat` showed the old size, and the replay made the write appear.

| Option | Verdict |
|---|---|
| Replay drops a write that the metanode has not heard of | Reports are in the metanode's memory, so after its death a write that had returned would be lost. |
| A query waits for the expelled holders of a write token | Misses the dead node that is not expelled yet, which is the case above. |
| Also ask all holders after a change of the leader or a late renewal | Depends on a complete list of the reasons for a late expulsion. |
| **Ask all holders if that was last done over two lease periods ago** | Needs only the clock. It costs a file that is queried one listing and one recall in 20 s. |

That also covers a write that stalls in the log, so each write lost the timer that asked for a delegation after one lease period.

The supervisor had two faults of its own. It failed all calls when the *oldest* request reached `operation_timeout`, so a newer write could fail
seconds after it was logged. And it counted from the request, not from the system call, so a call could stall for twice the timeout. It now fails each request
at its own deadline. It also no longer ends its wait on SIGTERM.

## A forced unmount

`fuse_abort_conn` fails every call at a moment that no process can delay. Only a change that is confirmed *after* its observers are locked out is safe
then. That is the third option of the first table, for every append and directory change, and a report before the log record for every write without a delegation.
It is possible, but puts a second round trip in series with each of them, to order a call that an administrator has aborted. It was not built or measured. Such a call
fails with ECONNABORTED and never with EIO, so a program can tell that its outcome is open.

## What remains

- Locks have no lease. Between a late grant and its release another node can find the lock held, and an unlock that has failed
  still arrives. Neither gives a lock to two owners.
- The kernel answers some reads from its cached size. [Timed-out extensions](timed-out-extensions.md) has the remedy, and its gap.
- If the daemon and its supervisor are killed together, or the connection is aborted, the kernel fails the calls at once. A request
  in flight then has the rest of its lease.
