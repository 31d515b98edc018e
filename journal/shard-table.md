# Block servers allocate their own disks

## Problem

The leader derived each disk's free space from the whole region table, and a shard needed one contiguous free run. On
eight disks that were 98% free, after six cycles of a checkpoint with small files between its writes, a dead disk was never
rebuilt: no run was long enough. The leader also had to know when a failed write could no longer land, which took
quarantines in the table and pins in every copy.

## Options

Only the chosen one was built, so the comparison is by reasoning.

| Option | Verdict |
|---|---|
| Fixed-size segments, owned by shards of the region table | A row that dies frees nothing until its segment is empty, so small disks and small files need compaction to work at all. Each segment needs an owner and a durable handover. |
| The leader keeps the free space, and a shard lists its runs | Layouts grow with fragmentation, every reader fetches the runs, and the leader still loads everything. |
| The block server maps rows to runs | Chosen. Layouts stay small, and only the server that performs a write decides when its sectors are reused. |

For the table's storage, pages of runs in sector order would bound the size of a change. But a trim that splits a run then
spans two records, and a crash between them loses live rows. One entry of the metadata store for each shard is atomic, and
needs no log of its own. A log in the data area was impossible, because any sector there may hold data of format 1. The cost
is that a trim rewrites the whole entry, about 3 bytes for each run.

## Rules

- A trim's record precedes that of any allocation of its sectors, so recovery finds two shards with a common sector only
  after corruption. It then drops one. Either choice is safe, since the same corruption starts a verification.
- Rows that are not allocated read as zeros. An error would look like an unreachable disk, and a reader would wait for ever
  where it should report a loss.
- For the same reason, a disk of format 1 must not answer before its adoption: its zeros would be recorded as lost rows.
  The absence of the header entry marks that state, so a disk that loses its header is safe too.

## What went wrong

The table could first fill 96% of the metadata area, where all other entries stopped at 93%. Then the other limits changed
to reservations that go up to 98%, and the test for a full area failed. A higher fixed limit would have let the table take
the space that transactions need to delete files, which is the only way to shrink it. It now has a level of its own among
the permanent bytes.

A trim that did not fit was acknowledged, on the assumption that the deletion of the shard would free its rows. But the leader trims only
rows that have just died, so they stayed allocated until the next restart, while `df` counted them as free. An error for the whole call would have
blocked the later trims, whose sectors are what empties the log. So the reply names the refused shards, and the leader passes over them and
repeats them each second.

## Measurements

A block server with 15.1 TB in 224,000 shards, allocated through the real requests on a sparse disk in memory, was ready 0.4,
0.6 and 0.8 s after a SIGKILL and restart, with at most 75 MB of memory, at a load average of 73. Stripes of 16 + 2 would give four
times as many shards. The dead disk of the problem above is now rebuilt.

The mapping costs little. CPU seconds of six block servers, in alternating runs at a load average of 33 to 44:

| Workload | Before the shard table | With it |
|---|---|---|
| Write and verify a checkpoint of 2 GiB | 9.3, 9.8, 8.3 | 10.5, 9.7, 8.6 |
| The same with 100 MiB of 47,008-byte records | 5.6, 5.9, 6.0 | 5.7, 6.4, 6.2 |
