# The leader waits for the invalidation of a large page cache

## Problem

The supervisor had a fixed 0.75 s to drop all pages, on one thread. That work grows with the pages times the processes that map them: 2.3 s beyond the limit for 16 ranks on 4 GiB
([the stale mapping](bugs/stale-mapping-behind-large-page-cache.md)). To meet the limit it failed READs, which [killed ranks](bugs/sigbus-after-late-lease.md).

## Options

| Option | Verdict |
|---|---|
| Small files first | The later pages of the large file stay stale. Not built. |
| The supervisor reports its progress to the leader | A node that is cut off cannot. Not built. |
| Start the pass earlier | The lease has 3.5 s, and each late renewal would drop the cache. Not built. |
| A longer fixed margin | Every failure of a node without cached pages would cost it too. Not built. |
| Each renewal declares a time, which only the leader's memory holds | The next leader does not know it, and the node may be silent by then. Not built. |
| **The declared time is committed to the cluster record, and the daemon fills pages only within it** | Chosen. A version number keeps a delayed lower request from undoing a higher one that the node already relies on. |

The daemon sees neither `mmap` nor `fork`. The number of handles covers ranks that open the file themselves, and predicts their page tables before they exist. A scan of `/proc/PID/maps` covers inherited mappings.
`PageTables` in `/proc/meminfo` would be a cheaper bound, but includes anonymous memory, so unrelated programs would delay the recovery.

## Measurements

One run each, of a sparse file that every rank has touched completely, with the manager paused. The daemon and the supervisor both ran the invalidation. The machine had 32 cores and a load of about 120.

| Processors | Ranks | GiB | Invalidation | Estimate with the chosen constants |
|---|---|---|---|---|
| 32 | 1 | 4 | 0.97 s | 1.6 s |
| 32 | 16 | 4 | 1.16 s | 2.0 s |
| 32 | 128 | 2 | 1.10 s | 2.5 s |
| 4 | 32 | 2 | 1.13 s | 2.5 s |
| 2 | 16 | 2 | 0.78 s | 2.5 s |

The release of pages does not scale with threads, and the removal from page tables does. Our first constants, 1 µs for a page and 0.4 µs for an entry, left 13% of slack in the first row, and were five times too high for entries.
The granted time is 1.3 to 4 times the estimate, less 0.25 s.

## Cost

- The failure of a node with a large page cache stalls the users of its tokens up to 17 s longer. Below about 400 MiB with one reader, nothing changes.
- A node caches at most 36 GiB of pages, and 12 GiB of a file that 128 ranks have open on 16 or more processors. `read` uses no such pages unless `allow_read_only_mappings` is set.
- A page cache that grows to that limit costs about 11 commits of the cluster record.
- Above 16 MiB, the scan runs after new pages or new processes, for at most a twentieth of the time unless it takes over 250 ms.
- The cluster record and the renewal have two more fields each. An earlier record reads as a time of 0.

## Left

The time is an estimate, so the product cannot assert it. It counts `late_invalidation_count`, and the leader asserts that it has waited. Processes that inherit a mapping after the last renewal are not covered.
A paused daemon's supervisor could report the end of its pass, which would shorten the wait. That was not built.

An independent test, model-labelled, found that [each new leader started the wait again](bugs/leader-change-restarts-invalidation-time.md), which is fixed.
Three nodes with the maximum time that were paused 19 s apart stalled a write for 40 s, because each delays the fence of the others. That stays.
