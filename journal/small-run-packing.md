# Packing small runs

## Problem

Writes of 1,500 bytes with gaps gave ENOSPC on every node at 1.5% of the capacity, because runs of up to 2 KiB stayed in the block map, five times over.
A longer run took a row of 16,320 bytes for each flush and file, so a file of 3,000 bytes took five times its size, and writes of 17 KiB 1.88 times.
Appends of 16 KiB outran the compactor, which took the write token for each step and forgot its backlog at an unmount.

## Options

These were compared by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Pack every run at its flush | A slow writer, or a file of its own, wastes most of a row. |
| Hold dirty writes back until they fill a row | A revoke cannot wait, and the log must be trimmed. |
| Pack only at the metanode | All small data would pass through its log, and one node would write it for 700 writers. |
| Send appends of 16 KiB straight to extents | They are 64 bytes longer than a row, and would take two. |
| **Each step writes whole rows, for all files together, and leaves the rest to the next** | Chosen |

The compactor used to rewrite data like any writer. It now swaps mappings under the inode's lock if the bytes are unchanged, so it needs no token.
The swap has its own sequence number. With that of the appends it would need their mutex, which an append holds while it waits for the compactor.

## Space

Six disks of 64 MiB, one writer, one run each. The share is that of the free space which `df` showed first.

| Workload until ENOSPC | Stored | Limit |
|---|---|---|
| Writes of 1,500 bytes with gaps | 76% | Metadata area |
| The same by 8 nodes, on disks of 256 MiB | 75% | Metadata area |
| Writes of 17 KiB with gaps | 99.8% | Data area |
| Appends of 16 KiB | 100% | Data area |
| Files of 1,500 bytes | 13% | Metadata area, at 20,229 files |
| Files of 10,000 bytes | 76% | Not examined |
| Files of 17 KiB | 99.9% | Data area |

The target of 80% is missed for 1,500 bytes. Less than half of so small an area can be filled, and each run takes about 33 bytes of it, although its entry
has 25. Omitting the offset from the entry, 5 of 30 bytes, gave only 73.4% to 76.3%. A congested area makes the writer flush after every eight writes, so I
guessed that runs which are split at the end of an extent caused the rest. The commit "End a packed extent with a whole run where the padding allows it"
gave 75.5%, and was reverted. The next suspect is that leaves split while they hold inline data, and are never merged after its compaction.

24 nodes appended 51 MiB in records of 16 KiB, and left nothing inline after their unmount.

## Speed

Four nodes and six disks in memory, three alternating runs, before and after this change alone. The load average rose to 70 on 32 cores, so only the CPU
time of all daemons is reliable. Median (worst).

| Workload | Calls per second, before | After | CPU µs for a call, before | After |
|---|---|---|---|---|
| 1,500 bytes, interleaved | 1,664 (1,585) | 1,755 (1,551) | 1,111 (1,134) | 1,101 (1,108) |
| 4,000 bytes, interleaved | 1,631 (1,557) | 1,967 (1,821) | 1,251 (1,275) | 1,102 (1,119) |
| 17 KiB, interleaved | 817 (796) | 824 (797) | 2,320 (2,388) | 2,095 (2,138) |
| Appends of 100 bytes | 1,859 (1,768) | 1,858 (1,719) | 1,059 (1,108) | 1,053 (1,114) |
| Appends of 16 KiB | 1,008 (955) | 1,114 (1,029) | 1,957 (1,970) | 1,640 (1,787) |
| Files of 1,500 bytes | 685 (631) | 745 (731) | 3,575 (3,659) | 3,041 (3,116) |
| Files of 8,000 bytes | 577 (529) | 747 (694) | 4,866 (5,009) | 3,116 (3,344) |

Two costs were not measured. Reading a packed small file takes a round trip to a block server. And each flush of less than 128 KiB can leave up to one row
to the metanode, which matters with hundreds of writers of small records.
