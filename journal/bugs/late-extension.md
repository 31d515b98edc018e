# A cut-off watcher missed an extension that timed out

A known limit of [the earlier design](../timed-out-extensions.md), inferred there. `LateExtensionTest` reproduces it.

An extension that took effect in the second half of its call's time relied on a report 500 ms before the timeout. A watcher that was unreachable then kept its old size until its lease ended, so its
copies and asynchronous reads missed a change whose call had already failed.

| Option | Verdict |
|---|---|
| Refuse a late extension | The watcher's expulsion can take 17 s, so every write, append and truncation would fail after a stall of 38 s of its 55, even with all watchers alive. |
| **Report a late change before it takes effect, and wait for the answers** | Chosen. It refuses a change only if a watcher stays silent until the timeout. |

The earlier entry rejected the second option, because the watcher's fetch of the size would overtake the change and remove the marker again. Now that [every query asks all writers](late-effect-after-abort.md),
the changing node simply answers no recall from its report until the change is ordered. That needs no end message.

The first plan was to report an append from its sender, within the confirmation. But the metanode then holds the inode lock, and a listing of token holders can wait for a replay that needs this lock. So the
metanode and a truncation unlock the inode for the report, keep their data token, and check the call again afterwards.

A call that has stalled for 27.5 s sends one more notice to each node that has the file open.

## What remains

If the writer dies or is unmounted between its log record and the announcement, no living node knows of the extension. `fuse_direct_IO` and `filemap_splice_read` return 0 at the cached size without a request, so
only a marker before *every* extension would be exact: two announcements and an agent call on each watcher for every step of a growing file, and the marker has visible effects of its own. That was not built.
`test_known_issues_fs.py` shows the gap. A watcher also answers a late report about 50 ms before its size is suspended, so a pause of its daemon just then leaves the old gap.

## An attempt at the dead writer

We later reported every write that ends beyond the announced size as a late change, before its log record. `test_copy_does_not_miss_the_extension_of_a_dead_writer` then passed.
These are single runs of 200 extending writes with three watchers, at a load average of about 140 on 32 cores:

| | Without the report | With it |
|---|---|---|
| Time | 0.9 s | 2.1 s |
| Notices | 612 | 1,597 |
| Recalls | 12 | 410 |
| Size markers without any fault | 0 | 4 |
| An append under an `RLIMIT_FSIZE` of 1 GiB, while a third node pauses for 2 s | Succeeds | Dies of SIGXFSZ |

So the marker, with its own wrong results, appears in plain use, and the gap of 50 ms before the suspension stays. We removed the change.

No design without the marker is exact. The kernel can abort the writer's call at any moment, also just before the raise on a watcher, and that watcher sends no request at its cached size.
To drop the unannounced record in the replay would not help either: the metanode may already have told some watchers, and a write with a size delegation returns without any announcement.

## A search for a partial fix

In the test, with a lease of 12 s, the watcher kept the old size for 11.9 s.

| Trigger for a marker | Verdict |
|---|---|
| The expulsion of any member | Measured: the recovery ended 10 ms after the expulsion, so it covers 0.1% of the gap, and less than the 50 ms before a suspension. |
| The metanode gets a report of the time, and none of the size | Not built. A writer with a time delegation, which is the usual case, sends nothing before its record. Any slow write would set markers. |
| A broken connection to the writer | Not built. A dead machine breaks none, and a restart of one daemon could give SIGXFSZ to appenders on other nodes. |

The missed extension belongs to a call that never succeeded, and a `stat` waits for the recovery. So each of these would add wrong results for running programs to hide one of a failed call.
