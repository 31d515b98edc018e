# File times after a wrong clock

## Problem

Each change took `max(now, change_time + 1 ns)`, so that a write from a slower clock still changes the time. After one write from a node that was a year
ahead, later writes and `touch` kept that second for a year. `rsync -a` compares the size and whole seconds, so it kept the old contents of a file that was
overwritten in place, and exited with 0. A model-labelled test of a real cluster's assumptions found it. A local disk recovers at the next write.

The maximum is not a detail: times travel in write records, reports and announcements, arrive in any order, and are replayed. Taking the maximum is what
makes a flush or a replay invisible to `stat`.

## Options

Only the last was built. The others were rejected by reading.

| Option | Verdict |
|---|---|
| Refuse a node whose clock is far from the leader's | Turns a wrong clock into an outage. Does not help if the whole site's clock is wrong, or for times that are already stored. |
| All nodes use the leader's clock | The same two gaps, and each change of the leader steps the clock. |
| The metanode clamps the times that it stores | The result depends on when a record arrives, so a flush or a replay changes a time that `stat` has shown. |
| A writer that sees a future time resets it as `utimes` does, under the write token of the whole file | Correct, but with one node permanently ahead, each of its writes makes 699 others take that token. It then needs an election and a rate limit, and the time is frozen again within that limit. |
| **Order by (step count, wall time)** | Chosen. The maximum stays, over a pair that never decreases. A node that sees a lead above `max_clock_skew` increments the count and uses its own clock. No message, token or timer is added, and stored times have the count 0. |

A first design, not built, stored the monotonic time and its lead over the clock. That shows each writer's raw clock for as long as the lead lasts, so a skew of 1 ms would set
the time of that file back for a year. The pair keeps times increasing after the step.

## Traps

- `publish_time` passed the write's own time as "now". After a report that stalled for 5 s, that would have looked like a clock that is behind, and stepped the time back. It now reads the clock.
- `chmod` steps the change time and leaves the modification time, so each has its own count.
- `max_clock_skew` is 1 s, because it bounds how long a time can stay frozen, and `rsync` has a resolution of 1 s anyway. The simulator's clocks differ by 2 s plus
  2% of the run, and its check that times never decrease was to stay as strict. So it sets the value to 1 h, as do the unit tests with an offset of 1 h. `FileTimeTest` covers the steps.

## Residue

A writer with a delegation sends no report. If it writes beside a node with a wrong clock, the first `stat` can show that node's time although the last write was
its own. That time differs from every earlier one, so a backup still copies the file, and the next write corrects it.
