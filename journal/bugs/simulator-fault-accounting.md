# Three seeds that failed by errors of the simulator

Long simulator runs found them. They were diagnosed on `caab361` with only the changes below, since any other change gives a seed another history.

| Seed | Report | Trace | Change |
|---|---|---|---|
| 100174 | A client waited for 60 s beside a slow disk. | One operation of the workload took 94 s, and made dozens of calls. The longest took 10.7 s. | Beside a faulty disk, the check times each call, as P5 does. EIO does not restart the timer. |
| 300879 | fsck found unreadable shards on one disk. | A step of its overloaded server had been charged in advance, until 31 s after the end of the faults. fsck ended after 27 s. | The healing cancels the rest of that time. |
| 740287 with `--fill-metadata` | The same | The same, with 116 s | The same |

In the last two, the server was still paused by the injected fault, and no shard was damaged. All three pass with the changes. No limit, workload or seed has changed.

Seeds 700832, and 336 with `--delays`, had the same report as 100174, and were first taken for the same error. They still fail with a timer for each call: see [the wait behind a slow disk](write-waits-for-slow-moves.md).
