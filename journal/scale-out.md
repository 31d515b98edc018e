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

## What remains

- **The append path.** Two packets for each record at one process limit the whole job. A tree of relays, or appends that
  travel with the write batches, would remove that. Neither was tried.
- **The monitor.** Each poll of the log revokes the metanode's token at the end of the file.
- **Deletion.** Freeing the 3 TB file took three to four minutes, across the death of its metanode. It has been
  [made faster](file-deletion.md) since, but not measured again at this scale.
- **Clocks.** The history check was run with a guessed skew of 100 ms, and reported two violations just beyond it. Solving the
  difference constraints for one offset per machine converged with a spread of 106 ms. A stale size would more likely have
  made them unsolvable. Measure the offsets in the run next time.
