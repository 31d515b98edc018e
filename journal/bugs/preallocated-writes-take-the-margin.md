# Preallocated writes took the margin that the widening needs

A file system was full except for a preallocated range, of which 60% was written while one of six block servers restarted. The last 8 of 160 MiB got ENOSPC, and still did 40 s later, in 5 of 7 runs.
It had failed once before, at a load of 200, and was taken for an effect of that load.

## Cause

The usage of the disks showed it: all six had only their work area left, and 60 regions were still narrowed. The rebalancer had filled the restarted disk, and the preallocated writes, which the ledger always admitted,
had taken the margin. A widening adds a shard on a further disk, which must have those sectors outside its work area. So none could start, although each would have freed space.

## Fix

While narrowed regions exist and the full shape is possible, a preallocated write gets only the balance and the promised bytes. It then waits for the data mover like any write, and its last attempt gets the margin.
12 of 12 runs passed.

| Rejected | Reason |
|---|---|
| The widening may use the work area of the added disk | That disk could then receive no further copy. |
| No rebalancing of narrowed regions | Restarts of all disks in turn also fill them evenly. |

Two simulated versions of the scenario passed without the fix, in 40 and 5 seeds, because the simulated data mover is faster than the writer.
`PreallocatedWritesLeaveTheMarginForAWidening` therefore checks the grant itself.
