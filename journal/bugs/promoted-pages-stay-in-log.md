# Unlinks in random order filled the log of a full disk

An independent storage test (model-labelled) saw that `unlink` of 60,000 files in random order, on a full file system, slowed to 65 files a second and then recovered.
In a repetition, the first 4,000 calls added 400 bytes each, although an unlink only sets a few fields of its inode. Removals are admitted at any level, so no reservation could stop this.

A test of one store with 200,000 entries of 46 bytes showed that it does not always recover. 32 writers enlarged a random entry by 12 bytes each, and deleted it 500 changes later.
After 12,864 changes, the log refused all writes.

## Cause

A change promotes its page into the log, and the page is then evicted into the sectors that it has freed. A page that had outgrown its last sector needed one more sector for a few bytes.
It took that from the next promoted page, which then stayed in the log as a whole, at twice its size. A write during the eviction had the same effect, because the next attempt split the page at that entry.

## Attempts

The table has the live bytes in units, from 42 at the start. The first guess was the split, but only 307 of 21,379 evictions were repeated.

| Variant | 10,000 changes | 30,000 changes |
|---|---|---|
| 0.5.0 with the larger write limit | 60.8 | Full |
| Each promoted page gets only its own sectors | 46.0 | 52.3 |
| Also eight attempts before a split (chosen) | 42.7 | 42.5 |
| Also a preference for dense pages in all evictions | 43.2 | 40.4 |

The repeated attempts alone do not suffice: with 100 added bytes, 3,000 changes reached 55.8 units, against 43.3 with both measures.
The last variant needs a second pass over the resident entries, and the third is stable without it. The preference alone gave 53.0 against 55.0 units after 10,000 changes without deletions.
The repeated attempts raised the number of promotions by 8 to 24% in this test. They occur only while the log is half full, or eviction is behind.

`FullPagedStoreTest.SlightGrowthOfRandomEntriesLeavesThemInTheirPages` fails without the guard `promoted_range_size`: the log grows by 11.5 units, and by 1.1 with it.
