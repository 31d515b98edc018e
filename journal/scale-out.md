# From 8 to 703 machines

The figures are in `docs/scale.md`. This is what each step exposed.

## Up to 128

Nothing failed. Throughput per machine fell from 28 MB/s at 32 to 21 MB/s at 128, while the write latency stayed at 110 to
114 ms. The difference was the append to the progress log: 16 ms at 32, 68 ms at 128. An append waits for a group commit on a
metanode whose only core also moves file data.

A rehearsal with power loss found a hazard outside the protocol. A restarting node removed its dead mount and then waited
16 s for recovery, so the recorder wrote to the bare directory, and the checker reported 40,000 violations. Applications
would have done the same. The dead mount now stays until the new one is ready.

## 700, first attempt

The managers ran on three of the one-core machines. The leader had started first, and so held all 16 token shards. The median
token wait was 537 ms, the leader once lost its own lease, and it marked a block server down 14 times. No node was expelled,
but the checkpoint ran at about 4 GB/s. The run was stopped at 56%.

| Option | Verdict |
|---|---|
| Rebalance the shards | No help: one file has one shard |
| Request the tokens of the next steps ahead | Needs a prediction of irregular offsets; not built |
| Machines of their own for the managers, and the metanode there too | Chosen: 10.5 GB/s |

## Faults at peak load

The faults at 703 machines proved less than they should have. They ran after the checkpoint, because one failed rank ended
the benchmark. They met no appends, because the recorder's log was full. And the check used a guessed clock skew of 100 ms, and
reported two violations just beyond it. One offset for each machine, with a spread of 106 ms, explained both, but was inferred
from the history that it was meant to check.

| Problem | Chosen | Rejected without a trial |
|---|---|---|
| Verify a failed rank | It stops, and a local file has its attempted and acknowledged calls | Retries: a failed append may have taken effect, so duplicates would have to be allowed |
| Order events across machines | Bounds from round trips, before and after | One skew for all: it must cover the worst pair, and hides every error shorter than that |
| Many steps, each slow to dispatch | One command, with barriers and results on the first machine | |

Measured offsets spread over 92 to 174 ms in five runs on four clusters, so 100 ms was too small a guess. They drifted by up to 8 ms in one
run, so one measurement would not have been enough either. No run had a violation.

Wrong guesses:

- The creator of a file is not its metanode: the directory's metanode is. The first run killed the wrong node, and stalled no
  progress record. The creator now truncates the file, and the check fails unless `inspect` names the killed node.
- Killing the metanode first lowered the load for the other faults, from 3.7 to 2.9 GB/s.
  Its successor is whichever node asks first, and most have one core. It is now killed last.
- A 3 s probe to random peers gave 52 MB/s at 128 machines, which would have put the checkpoint at 84% of the roofline. It opened
  a new connection for most blocks. With a warm-up and 9 s, on another cluster, all 127 peers gave 71 MB/s against 83 for six.

## 703 machines again

The procedure passed at 703 machines, with measured clock offsets from -20 to 163 ms. That spread covers the 106 ms that the
first history had needed, although the machines were different.

- The relays cut the median append from 149 to 63 ms, and the checkpoint ran at 16 GB/s instead of 11. Other changes are in that
  figure too; relays were not switched off for comparison.
- We scheduled the kill for second 70 from the old rate, and the terabyte was nearly written by then. A fault should be
  triggered by progress, or the size left open with a time limit, as at 128 machines.
- The read-back took 204 s instead of 48: [checkpoint-read-back.md](checkpoint-read-back.md).

## The distance from the roofline

On 32 one-core machines at 32 MB/s each, a typical core spent 19% in the tunnel's process, 15% in the two daemons, and was 25 to
42% idle. Most of the rest was the kernel's virtual devices, and time taken by the host. The slowest machine was 2% idle, and
stored as much as the others.

Each option ran three times in turn, on a new file system, for 8 s. The figures are MB/s, in ascending order.

| Option | Checkpoint | Read-back |
|---|---|---|
| One core: defaults | 933, 1,026, 1,049 | 1,446, 1,475, 1,524 |
| Caches of 64 MiB, which writes do not use | 1,069, 1,071, 1,072 | 1,459, 1,541, 1,719 |
| Three ranks on each node | 1,121, 1,135, 1,163 | 1,585, 1,590, 1,611 |
| 8 + 2 coding | 1,026, 1,107, 1,124 | 1,318, 1,384, 1,560 |
| Pieces of 4 MiB | 1,097, 1,181, 1,181 | 1,104, 1,512, 1,657 |
| Four cores: defaults (the first run's output was lost) | 2,196, 2,359 | 2,745, 3,221 |
| Pieces of 4 MiB (likewise) | 2,170, 2,216 | 2,149, 2,456, 2,813 |
| Four ranks on each node | 2,744, 2,764, 2,776 | 4,293, 4,475, 4,731 |

The second row shows the noise of the checkpoint: up to 15%. Larger pieces ("Write in pieces of 4 MiB", 25fb455) gain about 10%
only on one core, and were removed. Four cores double the link and the checkpoint alike, and three sampled machines stayed about half idle.
Read-ahead was not varied: a rank's regions are not contiguous, so the read-back starts none. About half of the daemons' CPU in
a short read-back was the first touch of cache memory, but smaller caches gained little.

At 128 machines, one run each, the rate while all ranks wrote was 3,713 MB/s; 3,846 without the monitor, 3,953 without the log, and
3,851 with three ranks on each node. So the protocol's shared parts cost 6% there. Forcing append relays on gave 3,283, 3,286 and
3,378 against 3,473, 3,582 and 3,639, with a median append of 36 to 41 ms against 16 to 22: the extra hop goes through a busy core.

## What remains

- **Placement by speed.** A block server gets less data only once it is four times slower than the others.
- **The metanode's successor** is not chosen by its spare CPU.
- **Many readers of a growing log.** With 128 of them, the p99 of a recorded read was 1.2 to 1.7 s.
- **The append path** still takes a third of a rank's time at 703 machines.
- **The monitor.** Each poll of the log revokes the metanode's token at the end of the file.
- **Deletion.** Freeing the 3 TB file took three to four minutes, across the death of its metanode. It has been
  [made faster](file-deletion.md) since, but not measured again at this scale.
