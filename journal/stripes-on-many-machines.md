# The forecast cycle with wide stripes on many machines

## Problem

At `8f8e13f`, the checkpoint reached 0.4 of `bench/stripe_probe`, and the terrain 0.6. Each change against that has its own entry:
[stripe classes](stripe-classes.md), [placement by load](placement-by-load.md), [streaming reads](streaming-reads.md),
[streaming writers](streaming-writers.md), [the size marker](size-marker.md), [the metanode role](metanode-role.md) and [failover](failover.md).
This entry measures them together. The commands are in [scale](earlier-measurements-on-many-machines.md#the-forecast-cycle).

The machines are virtual. Their network is a user-space tunnel on the same core, and their speeds differ by up to a factor of 2. Rates are MB/s for
each node, in the order of the runs.

## 96 machines, `0a8559c`

| Measure | Probe | `8f8e13f` | Default | `use_size_marker` |
|---|---|---|---|---|
| Checkpoint | 49.7, 49.6, 50.9 | 18.9, 21.3, 21.1 | 27.2, 28.3, 28.2 | 31.4, 29.5, 32.0 |
| Terrain | 54.4, 53.9, 53.6 | 30.3, 30.7, 32.2 | 49.1, 48.0, 48.0 | 42.8, 41.9, 48.4 |
| The same 2 GB | | 47.5, 44.8, 42.8 | 52.8, 52.5, 54.5 | |
| Read-back | 52.0, 48.8, 50.2 | 34.9, 40.2, 40.4 | 53.0, 52.2, 51.8 | 55.7, 53.6, 54.2 |
| Median write, ms | | 181, 160, 177 | 120, 120, 122 | 84, 80, 79 |
| Median append, ms | | 51, 43, 31 | 30, 27, 26 | 25, 40, 34 |
| Median `open`, ms | | 306, 73, 112 | 342, 207, 265 | 177, 114, 172 |
| Median `stat` of the monitor, ms | | 220, 230, 204 | 318, 313, 306 | 315, 221, 284 |

No node was expelled. Two terrain runs with the marker were slower, for an unknown reason.

At `9356a8b`, the longest call on a survivor took 0.61 s after the metanode's daemon was killed, 4.47 s after its machine was stopped, and 7.83 s
with the leader's machine too (one run each).

## 80 nodes and 16 separate block servers, `9356a8b`

| Measure | `8f8e13f` | Default | `use_size_marker` |
|---|---|---|---|
| Checkpoint | 22.3, 22.6, 26.9 | 35.4, 35.9, 34.0 | 34.1, 34.4, 31.6 |
| Terrain | 26.7, 30.8, 35.1 | 88.2, 90.4, 88.4 | 89.3, 79.0, 83.7 |
| Read-back | 55.0, 50.5, 49.8 | 86.3, 91.1, 82.0 | 83.6, 81.0, 80.8 |

We had expected little for the checkpoint, because 8 + 4 moves as many bytes as 4 + 2. The gain was not divided among the changes. The terrain's
ratio overstates that of a long read: `8f8e13f` reads ahead only from 5 s after the last write, and these runs took 6 to 8 s.

## 256 machines, `9356a8b`

One run each, which the [docs](earlier-measurements-on-many-machines.md#simultaneous-start) list. The new version ran first, so it also paid for any cold state of the
machines. A run with the marker was stopped before its end. The gap to the probe is much larger than on 96 machines:

- The checkpoint wrote 11 of 316 MB for each node in its first 3.2 s. The slowest `open` took 3.8 s.
- It then ran at 22 MB/s, and reached 313 MB after 17.2 s. The remaining ranks ended after 26.4 s. One machine used 49 s of CPU in the cycle, against a
  median of 27. A rank on the machine of the leader or of a metanode is the suspect; we did not identify it.
- The mean write of the cycle waited 41 ms for its token, against 0.3 ms on 96 machines. The managers share one core with a rank and a block server.

## What remains of the checkpoint's gap

From the counters and the timeline of the first run on 96 machines, which took 11.7 s where the probe takes 6.3 s:

| Part | Size | Cause |
|---|---|---|
| The first 3.1 s | 45 MB for each node, where the later rate gives 100 | Each rank's two `open` calls make 8 to 10 requests each to one core. Then come the first reservation, new connections, and the moves of the roles. |
| The rate after that | 32 MB/s, which is 0.65 of the probe | A step is serial. The mean write of the cycle took 75 ms for its payload, 6 for its log record and 37 for its size, and the median append 30. |
| The third parity shard | 6% more bytes than the probe's 16 + 2 | The [probability of loss](../docs/durability.md) needs it. |

The marker removes the wait for the size and gains 1.11, although that wait is a quarter of a step. So the waits are not independent: the other parts
grow as the cores get busier.

The local shard, the order of the sends and the early connections of `e8ee996` gained nothing measurable on 96 machines, whatever its commit message
says. They should be removed unless they gain on 700.

## Simulator seeds beyond the test suite

| Seeds at `9356a8b` | Failures |
|---|---|
| 1,500 from 100000 | 100174 exceeded 60 s with one slow disk. The check times an operation of many calls. The longest finished call took 10.7 s. |
| 400 from 0, `--delays` | 336, with the same message and fault. So `scripts/check-guards` fails, although it detects all 142 guards. |
| 600 from 200000, `--timeouts` | None |
| 2,000 from 300000 | 300879: the final fsck found three unreadable shards on one disk, whose server had been overloaded and was still down 27 s after the last fault. No history was violated. Not diagnosed. |
