# A reboot starts no rebuild, and memory pressure does not evict the lease code

## Reboots

A disk that was out of service for 60 s was rebuilt elsewhere. A storage server takes minutes to boot, so each planned reboot moved all its data.

| Option | Objection |
|---|---|
| A longer delay for every outage | A dead disk then leaves its data with less redundancy for that long. |
| A setting, or a maintenance command | The default stays wrong, and an automatic kernel update runs no command. |
| **A block server that gets SIGTERM tells the leader** | A disk that is stopped for good waits 16 minutes, unless it is removed. |

The flag is in the cluster record, because the leader often runs on the machine that reboots. The block server asks every manager, and repeats the request while one answers that it is not the leader,
for up to 2 s. Without any running manager it exits at once, so `cluster down` takes no longer. The announcement of a hung disk is ignored: that stop is a repair.

Not tested with a real reboot.

## Memory pressure

The event loop renews the lease, so a page fault of 3.5 s expels a node. That follows from the code; I did not reproduce it.

| Option | Objection |
|---|---|
| `mlockall` with `MCL_FUTURE` | `MADV_DONTNEED` fails on locked pages, so the allocator could return no memory. Beyond `RLIMIT_MEMLOCK`, allocations would fail. |
| Lock and load the whole program | Its segments and libraries have 24 MB, and an idle mount is meant to stay below 32 MiB resident. |
| **Lock those segments with `MLOCK_ONFAULT`, and set `MemorySwapMax=0` in the units** | Code that runs for the first time can still fault, once. |

The supervisor leaves the unit's cgroup, so its heap can still be swapped out.
