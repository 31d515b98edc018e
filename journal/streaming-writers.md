# Writes that do not wait for the metanode

## Problem

A write of the checkpoint [waited for the metanode up to three times](checkpoint-on-many-machines.md#where-the-time-goes), and then sent it a flush. The monitor's `stat`
calls kept every writer from getting a delegation. With wide stripes and placement by load, a mean write took 71 ms for its payload, 40 ms for its log record and time
report, and 53 ms for its size. The log record alone takes 8 ms.

## The time

| Option | Verdict |
|---|---|
| Report it during the payload write, as the prototype did for a gain of 1.14 | Not built. `spec/sizes.pml` with `NO_PIN_FOR_REPORT` gives this: a `stat` shows the new time, a read gets the old bytes, the write returns, and the next `stat` shows the same time. A backup would miss that write for good. A failed write would also change the time. ext4 sets the time before its copy too, but its window is a memory copy, and ours would be 100 ms. |
| The same after the token is granted, and void the report at a revoke or a local read | Not built. It should close that window, but not the case of the failed write, and it keeps one message for each write. |
| Relay the reports | The prototype gained nothing. |
| Retain the time delegation through a recall | Chosen. It removes the report. The time is taken under the write pin, as before. |

Dropping the delegation had a second job: the next report told a writer with a slow clock which time a `stat` had shown. So the `stat` now announces that time, in the
notice that it waited for anyway. The model fails without that, and without the rule for a delegation that is granted during a recall.

The first plan let a node retain its delegation unless it called `stat` itself. That would have made the monitor's node the slowest rank. The metanode now counts the
querying nodes.

**The cost is the monitor's.** Its median `stat` took 335 to 354 ms, against 165 to 250 ms with all changes off. With `O_WRONLY` it took 167 ms against 19 ms, for a
checkpoint that was only 4% faster in one pair of runs.

## The flush

A default `flush_interval` of 2 s would also delay the packing of small writes, the release of overwritten extents and of metadata reservations, and would make a reader's
revoke wait for a larger batch. So only a stream to a shared file waits, for at most 64 MiB, and no setting changes. The flushes of a run fell from 4,200 to 480.

## Runs

96 one-core machines whose network is a tunnel on the same core, and whose speeds differ by up to a factor of 2. Each writes 200 MiB, with the log and the monitor. These
runs did not read the checkpoint back. Temporary switches selected the variants in the running daemons. Rates are MB/s for each machine. The first cycle of each
cluster is omitted (16.2, 22.8 and 24.8). Nothing was measured on 700 machines.

Series A had 4+2 stripes, a fixed metanode and no raised priority. Each row is one run.

| Variant | Rate | Mean wait for the size, ms | Reports |
|---|---|---|---|
| All changes off | 17.9 | 45 | 9,481 |
| Retention and the later flush | 20.4 | 43 | 3,929 |
| With overlapping announcements | 20.3 | 50 | 4,182 |
| And groups of 10 in place of 64 | 20.7 | 29 | 3,021 |
| Those groups with a random relay | 20.0 | 27 | 2,826 |
| Those groups with the fastest relay | 21.7 | 25 | 2,905 |
| The fastest relay, and confirmations | 22.2 | 21 | 989 |
| The fastest relay, and the mount's threads except the workers at nice -15 | 22.0 | 7 | 1,488 |
| That priority, and a scheduler slice of 0.1 ms | 21.5 | 5 | 1,284 |
| That priority, and an overlap after 50 ms | 20.8 | 11 | 1,795 |
| `O_WRONLY` | 21.8 | 0 | 805 |

Series B had 16+3 stripes, all changes, and a metanode that moves. The variants alternated.

| Variant | Rates |
|---|---|
| The mount's event loop and notification threads at nice -15 | 25.1, 26.8, 25.8 |
| At nice 0 | 22.8, 23.6, 24.8 |
| `O_WRONLY` | 27.8, 28.1, 30.6 |

The priority gained 1.09, and `O_RDWR` reached 0.90 of `O_WRONLY`. But small appends fell from 6,623 and 6,623 to 6,290 and 5,660 a second, and 4 KiB writes from 474 and 493 to 460 and
457. We wrote a raise that lasts only during confirmed announcements, and dropped it when the shorter lease made the raise of every event loop permanent. The small
operations were not measured again with the block servers raised too.

Series C added that, and bulk transfers on the event loop. Each row differs from the default in one way.

| Variant | Rates | Mean wait for the size, ms |
|---|---|---|
| Default | 24.7, 24.5, 28.8\* | 47, 42, 39 |
| All changes off | 20.2, 21.8, 21.5 | 58, 48, 54 |
| `O_WRONLY` | 26.8, 25.0, 24.7 | 0 |
| No retention | 21.6 | 44, and 50 for the log and the time |
| A flush after 100 ms | 23.8 | 71 |
| One announcement in flight | 24.4, 23.8 | 41, 49 |
| An overlap after 10 ms | 24.4, 26.1\* | 54, 34 |
| No confirmations (3,920 reports against 1,600) | 23.4 | 35 |
| Groups of 64 with their first node as the relay | 28.6\* | 35 |
| Notification threads at nice 0 | 24.5, 24.4 | 37, 44 |

The three runs with an asterisk had the same machine as their busiest metanode. Without them, all changes together gain 1.16, and retention alone 1.14. The other effects are
within the noise of the metanode's machine, so only series A supports the relay groups, and no run shows a gain of the notification threads by themselves.

## Wrong guesses, and what remains

- Overlapping announcements were expected to save half an announcement. They gained at most 2%. They stay because an announcement takes longer on more machines, which is unmeasured.
- The kernel's part of a notice was suspected. Its mean was 2 ms of a call of 10 to 20 ms, and 0.5 ms with the priority. Sending it from the event loop was not built:
  the notification locks a page, which a READ that the daemon has not yet seen can hold, and the loop would deadlock.
- A writer could send its size to the relays itself. That saves one of three hops before a notice arrives, but the notices of a watcher would grow with the number of writers. Not built.
- A write still waits about 40 ms for its size. In series C the rate of `O_WRONLY` was hardly higher, although its median write took 85 ms against 131 ms. Its appends
  were slower there (38 to 80 ms against 15 to 42 ms).
