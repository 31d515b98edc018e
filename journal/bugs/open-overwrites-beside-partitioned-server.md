# Overwrites get ENOSPC beside a block server that is cut off from the others (open)

An independent storage test, model-labelled, found it. Six disks are 82% or 88% full, and one reaches everything but the other block servers. Random overwrites then wait for 32 s
and get ENOSPC. The contents stay correct. It passes at 75%, and caab361 gave ENOSPC at once.

## Probable cause, from reading

Block servers copy the shards of a compaction, so it [omits the partitioned disk](writes-wait-for-failing-moves.md). 3 + 2 on five disks holds only 75% of what 4 + 2 on six holds.

## Why it is open

No block server can both read the sources and write that disk. A fix needs a copy path through a node or the leader, which was not attempted for lack of time.

Test: `OverwritesUseTheCapacityOfAPartitionedBlockServer`, an expected failure.

## A second symptom

In 7 of 16 runs (8 seeds, 82% and 88%), the first refusal is "a metadata area is full", and otherwise "no data sectors are free". In the two that we examined, `df` was 0, so the ledger could grant no page sectors.
The test's seed changed to the first message with 388f8ab8, and the test then accepted any ENOSPC. It now accepts only these two messages, the first only with an exhausted `df`.

## The refusals can outlast the partition (open)

We also tried to require that the remaining overwrites succeed 2 min after the links are repaired. That held on `ff31343a`, and failed on `8c58be53`. These runs of the test's workload
on `8c58be53` repair the links at the first refusal, and wait 2 min after each refusal:

| Seed | Without a partition | First refusal | Later refusals, with working links |
|---|---|---|---|
| 1 | None | At 78% of the file, for metadata | Three in a row at 97%, with `df` 0 for 6 min |
| 2 | None | At 30%, for data | Three in a row at 84%, with `df` 0 for 6 min |

The runs ended there, so it is unknown whether the space returns without a deletion. The cause was not traced. Whether it occurs depends on the timing, so no test asserts it.

### The cause

5 of 40 seeds showed it. In each, the data mover had finished: at most 70 KB was recoverable. Each disk had 170 to 300 of its 1,024 sectors without file data, and `df` was 0, so the metadata pages had them.
We infer that the flushes of the 12 KiB writes, which got no region, stored them in the block map, where five replicas take 3.3 times the space of a stripe.

The metanode retries the packing of such data only when more arrives. A retry at each reclamation was tried and undone: it got a few rows each time, `df` stayed 0, and 5 of 40 seeds still failed.
A fix has to lend the packing enough space to empty whole pages, and take their quota back. The disks of the test have 8 MiB; it is unknown how far real ones are affected.
