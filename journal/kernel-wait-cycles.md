# Wait cycles through kernel locks

## Problem

A healthy node was expelled in 2 of 8 long runs of the [differential test](differential-test.md), because it had not answered a notice for 20 s. We looped
rounds 380 to 760 of seed 1, and saved the kernel stacks of all callers and agents, and `gyrefs waiters`, when a round took over 3 s. Within about five passes, round 476 stalled
twice, for 4 s and 24 s, and round 491 expelled a node. We had suspected one round, and the latest change of the page READ. There were two causes, and neither involves that change.

## Round 491: a removal notice that needed a lock

Node 1 exchanged `d0` and `d1`, and held the parent's lock while it waited for node 2. There, an `rmdir` of the new `d0` held the same lock, and waited for
node 1. By design that is no cycle, because the kernel drops an entry without a lock. But a third thread on node 1 had revalidated `d0`. The daemon took
its reply for a move, although the kernel only invalidates on such a reply. So the agent looked up `d0` five times a second, while the entry was still `d1`.

| Option | Verdict |
|---|---|
| Tell revalidations from other lookups | The requests are equal, and the daemon does not know which entries are hashed. |
| Keep every location that a reply has named, and try each | 200 ms for each wrong one, and more state to keep right across local renames |
| The agent reads the name with `getcwd`, and opens `..` | Chosen. Neither takes a lock. The table's location remains for a path above `PATH_MAX`, and for a parent that another mount covers. |

The same wrong location could make a rename's notice return before the entry had moved, so a notice now always looks the name up.

The test then showed that `d_move` hashes the dropped entry again when the local rename ends. The daemon now drops it a second time. That happens just after
the rename returns. Until then `getcwd` shows the removed directory.

## Round 476: a size that cannot be lowered

After the reply to a truncation, its thread locks every page, and `FUSE_I_SIZE_UNSTABLE` is still set. The kernel drops all other attributes meanwhile. A later
remote truncation needed a lower size, a READ waited for that, and the thread waited for the READ's page. The refresh gave up after 4 s and 50,000 agent commands, but each
queued correction had its own 4 s. `fallocate` and `copy_file_range` set the same flag, also while their own request waits for an announcement.

| Option | Verdict |
|---|---|
| Fail all pending READs of the file | SIGBUS for pages that no truncation concerns |
| Find the blocked thread through `/proc` | Misses io_uring, untraceable callers and other PID namespaces. |
| One deadline for all queued corrections | Still stalls 4 s, and then fails. |
| After 8 dropped replies, answer the announcement, and lower the size in the background | Chosen. Only a READ at the truncated end fails. A size that is too high shows no wrong byte, but can shorten a copy of a file that grows again. |

Only these three calls enable the rule, and the next WRITE disables it, because busy writers make the kernel drop replies too.

## Other members

| Wait | Found by | Remedy |
|---|---|---|
| A blocked raise polled for a size that a local truncation had lowered again. The READ that blocked it waited for the announcement. | Reading | The raise starts again in the new generation. |
| A blocked refresh compared the kernel's size with that of a still later truncation, for 4 s. | Reading | It compares with the sizes that it has sent. |
| The kernel refused the retry of a rename, and its permit stayed reserved for 4 s. | Round 930 of seed 3 | `/proc` shows that the call has ended. |
| Overlapping renames that shared a permit could keep it for ever. | Reading | Sharing ends after 4 s. |
| A GETATTR under the kernel's rename locks was taken for the start of a retry, and waited 55 s for the permit, whose holder needed those locks. The kernel had ignored the ESTALE of a revalidation. | Round 19220 of seed 5 | A further LOOKUP cancels the request for the permit. |
| The same wrong guess for `fsetxattr` or `futimens` on a directory, directly after a refused rename | Reading | Every wait for the permit ends once a notice has been blocked for 15 s. A shorter time would fail renames during a recovery. |

## Waits without a cycle

Some waits have no bound. `getdents` holds the directory's lock while it faults in the caller's buffer. A starved thread holds the pages of its READ. A user whose
inspections block delays their own `mkdir` under the parent's lock, or their rename under the permit. Each would get the node expelled, which fails all its writers and corrects nothing.

| Option | Verdict |
|---|---|
| Answer a blocked notice after some seconds | A wrong result, whenever a user wants one |
| A "still in progress" answer for each kind of notice and for revokes | Four mechanisms |
| The lease renewal reports a wait for the kernel, and the leader ignores stall reports about that node | Chosen |

The price: expulsion no longer ends an unknown cycle. The timeout of the request that holds the lock does, after 55 s instead of 20. And while one wait lasts, another stall of that
node goes unnoticed, unless the node is unreachable or reports itself. With a stopped agent, a remote rename waited 45 s and then succeeded, without an expulsion.

## Results

On a machine with a load average of 50 to 110 on 32 cores.

| Rounds | Before | After |
|---|---|---|
| 476 and 491 of seed 1 | 2 stalls and 1 expulsion in about 5 passes | None in 1,387 rounds |
| 19220 of seed 5 | 3 stalls of 55 s in 1,374 rounds; an expulsion at `0399850` | None in 1,476 |

Round 19220 still gave ESTALE twice in those 1,476, and does at `0399850` too, for
[two other causes](directory-entries.md#replies-that-take-effect-after-a-notice). Rounds selected for three directory renames and an `rmdir` found this round within 400; ordinary soaks had not.

## A second ESTALE after an expulsion

The audit (`kernel-names`, `supervisors`, seed 7203) saw two renames fail with ESTALE just after their nodes had rejoined. The expulsion had failed
the retry's wait for the move permit. That wait had lasted over 1 s, so the next RENAME counted as a new call, and got another ESTALE, which
the kernel does not retry. A failed wait now renews the record of the used retry. `test_retry_still_waits_for_the_permit_after_an_expulsion`
fails without that.

The same seed then still gave two ESTALE results, without effect. One call had waited 16 s on a node without a fault, and the run counted one
refused rename, so it probably met a blocked notice. The other was on a node that was paused and expelled. Their causes are not established. Any stall
above 1 s between the first ESTALE and the retried RENAME still makes the retry look unused. Counting it as used until the thread's next RENAME, whatever
the time, was not tried. [Races on names](name-races.md#estale-of-a-directory-rename) has the causes and their remedies.
