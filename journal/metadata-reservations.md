# Reserving metadata space

## Problem

One node wrote 15,000 records of 1,000 bytes with gaps on disks of 256 MiB, and then overwrote random ones. No fault was injected.
`rm` then gave EIO, and after a restart no node mounted again. It was reproduced with `d6dd66b` in three of four configurations (64 and
256 MiB, one and four nodes), and had been seen up to 1 GiB.

There were two different deadlocks, which only showed once the first was fixed:

1. **Copies.** The overwrites changed nearly every page of a file that filled 72% of the limit. A checkpoint writes all new pages before
   it deletes an old one, so it stopped at the limit, and so did its replay.
2. **Growth.** On 64 MiB the metadata log alone was over half of the limit. Its pages did not fit beside it, and the log is deleted only
   after its pages are written.

Admission compared only the stored bytes with 66%, and so ignored both. [metadata-limits.md](metadata-limits.md) had noted that admitted
calls could pass the levels, as something that needs "a very small disk". That was wrong: 2,000 nodes may each have 16 MiB of logs and
64 MiB of changed pages, which is 160 GB, and all of it can be bound for the one replica set of a shared file.

## Options

Only the last one was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Lower the level to half, so that every page can be copied | It loses a third of the capacity, does not bound growth, and does not start a cluster that is already stuck. |
| A fixed allowance for each node: the reserve divided by the number of members | No messages. But 2,000 nodes get 2 MiB each of a 16 GiB area, so the one busy metanode checkpoints every 128 pages. On small disks the allowance is below one operation. |
| Charge each log block for its future pages, at the block server that stores it | Durable for free, but the log and the object are in different replica sets, and a refused record blocks the removals behind it. |
| Send pages, root and deletions as one atomic request | A deletion in doubt on one replica would destroy pages that the majority's root still names. |
| The leader hands out credit with the leases | A new leader does not know what is outstanding, and needs space itself to replay its predecessor. |
| Reservations as versioned blocks in the replica set that needs the space | Chosen. Replication, catch-up and the survival of a crash come with the block, and the sum is in its version, so the index needs no read. |

## Details that mattered

- **Two kinds.** A call may fail, and a transaction may not. Calls get the lower level, so what they leave always suffices for a transaction,
  and a transaction's holder needs nothing else to finish.
- **Calls count three times.** With a weight of one, calls can reserve all of an empty area, then put the same bytes into their write
  logs, and leave nothing for the metanode that would release them. Found on paper.
- **A transaction has no bound.** One batch of 1-byte writes can touch every page. Joining the old and the new tree at a key, or replaying
  into a second tree, would both have worked, with much code. Deferring the operations to a checkpoint in steps needed no change of the tree,
  because puts and erases can be repeated. The first version waited for those steps inside `apply`; the crash test failed at its second seed,
  because a cancelled `apply` had then logged its record. Readers wait instead.
- **ENOSPC at once was too prompt.** An existing test wrote 8 MiB in 2 KiB pieces to an area of 7.4 MiB, and passed only because the old
  30 s wait let inline data move to extents. Such bytes look permanent to a block server. The wait is now 2.5 s, and only for the first call.
- **The state needs hysteresis.** Permanent bytes are estimated by subtracting the reservations of transactions, so each `rm` would have made
  a full area look free for a moment.

## Results

| Check | Before | After |
|---|---|---|
| Three clusters that `d6dd66b` had deadlocked | No mount | With steps alone, one started. With rounds that trim the sealed log, and garbage deleted first, all three mount within 15 s, most of which is the old leases, and `fsck` is clean. |
| 100 simulated nodes fill the areas at once, with a replica down and a tenth crashed | With the guard disabled, they do not reach ENOSPC within 60 s | All get ENOSPC, read their data back and remove it; also with 700 nodes |
| Time to the first ENOSPC once full | 30 s | 2.5 s |

## Costs

- The first change in a replica set after 2.5 s without one waits for one more commit. Afterwards credit is requested ahead of its use.
- A node now always checkpoints 5 s after a change, where it left up to 16 KiB in its log.
- The forecast cycle of 2,000 simulated nodes on 40 disks of 256 MiB makes 27,000 requests for credit, of which 3% are refused, for 16,000
  writes and appends. Most are first requests, which do not yet know how much space is free, and so ask for no surplus.
- 4,000 writes of 8 KiB and 2,000 creations on one node make 19 requests for credit on disks of 4 GiB, and 22 flushes as before. On disks of 256 MiB
  they congest the area: 193 requests, and 173 flushes. The machine was too busy to compare times.

## A livelock that the first version had

A call that needs three sets of one small disk asked each for a surplus of half the free space. Each request fitted alone, one of the three was always
refused, and all were returned. The fill workloads never showed it, and a test of damage with six sets did. After a refusal, no set of that call now
gets a surplus.
