# One region table with live byte ranges

The live ranges remain. [Paging](paged-region-table.md) has since replaced the table in memory, and block servers that allocate their own
sectors have replaced the quarantines.

## Problem

Nodes allocate without messages, any node may free any extent, and an owner may die at any point. Frees, releases
and the release of a dead owner's regions arrive in any order and are retried across leader failover. None of that
may leak space or free a byte that a file refers to.

## Options

None of these was measured; they were compared by the cases that each has to handle.

| Option | Consequence |
|---|---|
| A live count for each extent, with region headers and region tokens | A free is not idempotent, so each needs a sequence number. Region tokens add a step to every recovery. |
| The committed ranges, added at release, and a list of frees that arrived earlier | Two sets for each open region, and a rule for a snapshot that is older than a free. |
| One set that starts full and only shrinks | A free subtracts and a release intersects, so all operations commute and are idempotent. |

The last one was chosen. It also gives a partial release for free: a region with pending extents returns its unused
rows by the same intersection, which a full file system needs. Its cost is the leader's memory, one range for each
unaligned write.

## Retried reservations

A request number stored with each region finds the grant of a lost reply, but not this case: the first attempt is
delayed, the second is refused, the node gives up, and the first is then granted. So each attempt has its own number,
the manager rejects lower ones, and the node retries until it has an answer. Region ids increase, so "my regions above
the last one that I received" identifies lost grants with nothing stored.

## Failed writes

Keeping a region open until its failed write has drained would keep it open forever on a dead disk, and an open
region cannot be repaired. Blocking all reuse on that disk would let one bad link stop it for the whole cluster. A
quarantine entry covers only the sectors of the failed shard write, and the region closes normally. With the
quarantine disabled (`space_skip_quarantine`), the random fault test finds overwritten sectors.

## Repair progress

A cursor for each restarted disk cannot skip a region that is still open and return to it. Each shard instead stores
the boot id under which it was last verified. The backlog is then a function of the table and the view, and failover
needs no further state. The cost is one table update for each region after a restart.

## ENOSPC

Remembering "full" for a second would make repeated failures cheap, but a write that follows a deletion on another
node would then fail. Each ENOSPC instead follows a reclamation round that started after the refusal. Concurrent
callers share a round, and a repeated failure takes less than 100 ms in the simulator.

## What the fault test found

Two runs over 3,000 and 4,000 seeds, both cut short by a time limit, had 17 failures. After the fixes, 1,500 seeds
passed.

- 15 were the fsck check, which reported a shard as unreadable after one failed call. It now makes three attempts.
- One was the test: a timeout cancelled it between `write` and `commit`, so the extent stayed pending and its region
  never closed. The first guess, a missed wakeup of the repair loop, was wrong. A caller that can be cancelled there
  must discard the extent in a destructor.
- One showed an old region table, which looked like a lost versioned write. The test's recovery had replayed the old
  leader's log twice, because the member's view lags behind `advance_members`. The second replay, under a higher
  epoch, superseded the new leader's checkpoints.
