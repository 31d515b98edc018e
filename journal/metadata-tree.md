# The in-memory form of the metadata B+tree

## Problem

A block map must take 1,000,000 puts per second, appended at about 700 moving positions of a 30-million-entry tree,
while checkpoints run and within a 64 MiB cache.

## Design

- A node is one byte string of encoded entries and a vector of offsets. Parsing a page copies nothing, and an insertion
  moves only offsets. A vector of string pairs was not built: it costs an allocation per entry at every load and copy.
- A page gets its new id at its first change after a snapshot, not when it is written. Parents then hold only ids, the
  cache is a plain map from (object, page id), and a snapshot is a list of shared pointers. A checkpoint needs no lock.
- A transaction pins its paths first, and then applies without suspending. Empty leaves are removed only after its last
  operation: removing one earlier would route a later key to a neighbour that is not pinned.

## Measurements

`ThroughputTest.DISABLED_AppendsAtMovingPositions`, in puts per CPU second, including the in-memory store. Each cell is the
range over six intervals of 5 million puts. The versions ran alternately on a shared 32-core AMD EPYC virtual machine with
a load average of 50-90, which explains the spread.

| Version | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| First version | 387,000-663,000 | 662,000-915,000 | 509,000-682,000 |
| Each node remembers its last search result | 571,000-827,000 | 827,000-1,150,000 | 741,000-1,312,000 |
| Also: one-pass page copies with spare capacity, and reserved transaction buffers | 917,000-1,118,000 | 1,128,000-1,445,000 | 1,204,000-1,553,000 |

The profile of the first version had 35% in binary searches and 17% in malloc and free. Each key is searched twice, to
pin and to apply, and the keys of a transaction are adjacent, so most searches now take two comparisons. The first version
also copied a page twice: at its exact size when it became mutable, and again at the first insertion. The two changes
of the last row were not measured separately.

The cost is not perfectly flat. Block writes rose from 84,000 to 110,000 per 5 million puts between the first and the last
interval, since the 700 positions share fewer and fewer interior pages. No page was read back. That is about one 8-16 KiB
page per 50 puts, which is the price of checkpointing 700 leaves for every 4 MiB of log; a larger `log_size` lowers it.
