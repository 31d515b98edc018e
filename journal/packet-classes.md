# Messages ahead of shards

## Problem

On 36 machines with links of 20 MB/s, the checkpoint reached 0.42 of the roofline, and its busiest link was idle half of the time. Each machine is a
writer and a block server. So the replies to shard writes, their TCP acknowledgements, log records and size announcements all waited in the
machine's own queue, behind up to 8 MiB of its shards. The median `stat` took 1 s.

## Options

| Option | Result |
|---|---|
| Priority for the control lane only | 0.58 in a prototype. The replies to shards still wait. |
| **A class for each direction of each connection, from its last frame** | Chosen. 0.70. |
| Three bands of `pfifo_fast`: leases, messages, shards | Not built. Shards would be below the default band, and the bands have strict priority, so one busy TCP flow of another program would starve them until calls time out. |
| A third lane for replies | Not built. It needs 700 more connections on each server, and the acknowledgements of a shard would still use its own connection. |
| A bound on the bytes in flight | 0.59 to 0.65 in a prototype, against 0.70 without it. |

With two bands, a lease shares the first band of its host with messages. Shards of at most 32 KiB use the control lane, and could fill that band, so a
frame with sectors is data on either lane. Log records stay messages: each log has at most four blocks in flight. Switches can tell leases from messages by their DSCP.

AF21 is the usual code point for interactive traffic, but a Linux router or container host reads its bits as the old "throughput" flag, and puts it in the
*last* band. AF22 and AF42 contain the old "low delay" flag instead.

A connection returns to the message class only with an empty send queue. Otherwise its new packets would overtake its old ones, which TCP takes for a loss.

## Result

`bench/shaped_network.py`, one rank on each mount, every byte verified:

| | Share of the roofline | Payload, log, size wait (mean ms) | Append, `stat` (median ms) |
|---|---|---|---|
| `f65ffabd` | 0.42 | 367, 19, 103 | 93, 987 |
| With classes | 0.70, 0.70 | 283, 6, 5 | 17, 2 |

The ranks write different amounts, which caps that share at 0.83. With 8 ranks on each mount it was 0.73 in two runs, against a cap of 0.87. **The targets of 0.75 and 0.80 are not met.**
With one rank, the busiest link is idle for 16% of the time, while its writer waits for the last shard, the log and the append. Those packets still wait in the switch, whose ports have one queue.
A switch that prefers both code points gave 0.74, and 0.85 in place of 0.80 from 20% to 80% of the bytes.

A host with `fq_codel` already prefers sparse flows, and a tunnel may ignore both marks. Neither was measured.

## Congestion is not a stalled shard

A writer cancels a shard that takes four times as long as the others plus 100 ms, avoids its disk for 10 s, and sends the whole piece again. One
retransmission timeout of TCP (200 ms or more) was enough for that, and the repeated piece added to the congestion: a prototype had 20 such retries in one run, and 64 virtual machines had 27.

| Option | Verdict |
|---|---|
| Never cancel | A hung disk then stalls every writer until it is out of service. |
| Cancel only if the connection makes no progress | Other ranks keep the connection busy while the disk hangs. The simulator has no `TCP_INFO`. |
| **A ping behind the shard, and pings on the control lane** | Chosen. The first shows when the shard has arrived, and the others show that the server runs. |

The pings start only after three times the others' duration plus 50 ms, so a healthy write sends none. A hung disk is detected as early as before. A silent server takes 50 ms more,
and a link that stays slow at most twice as long plus 300 ms. The shaped network has no retry with or without the pings. On 253 virtual machines they
extended the wait 55 times in two checkpoints, and 458 of 118,000 pieces were still written again. Those machines have slow servers, and no run without the pings was made.

## One impaired block server

Shaped network, one run each, as a share of the rate with healthy servers. The target is 0.8.

| Server | Whole checkpoint | From 20% to 80% | Read-back |
|---|---|---|---|
| One of 36 is stopped for 0.3 s of each second | 0.95 | 0.97 | 0.96 |
| For 1 s of every 2 s | 0.75 | 0.90 | 1.0 |
| For 3 s of every 6 s (a longer checkpoint than the healthy one) | 0.9 | 0.92 | 1.0 |
| One of 24 has a third of the link rate (two runs) | 0.74, 0.69 | 0.88, 0.84 | 0.95 |

Two rows miss it. A write takes 0.3 s on these links, so a stop of 1 s ends before the timeout, and the server is never avoided. The slow link makes its shards take 2 to 2.6 times the median, which is
below the factor of 4. Its weight fell to 0.1, but it still stored a third of a share, and a stripe is as slow as its slowest shard. A factor of 2 gave 0.77 in one run, which is too little for its false alarms.

The remedy would be to return before the last shard is durable. That changes I1: the extent needs a durable note of its missing shard, and a repair after the writer's crash. It is not built.
