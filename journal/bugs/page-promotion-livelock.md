# Writes to a block server promoted the same pages for ever

Simulator seed 30039 with `--fill-metadata --lasting-slow-disk` found it on `1ba2886`: a write waited for 60 s. The first guess was another unbounded wait for space. A dump of all coroutines showed
that reads of the region table had no majority. One of three disks was slow, and six writes on a healthy server had each repeated the loop of `MetadataStore::prepare_merge` over 6,000 times.

Such a write needs two pages in memory, those of its key and of its object's tombstones. With one of them resident, it promoted only the other. Before that it waited for its turn, and for the eviction of
earlier promotions, which took the first page. The next attempt did the same in reverse, and concurrent writes kept each other in that state.

A repetition now keeps its turn, and does not wait for the eviction again. It promotes only pages that were evicted meanwhile, so memory stays bounded. The cost is that other promotions wait for its page read.
The seed has a `resident_metadata_size` of 512 bytes. With the default size, the trigger is an eviction that has fallen behind, as on a full disk.

Test: `FullPagedStoreTest.ConcurrentWritesThatNeedTwoPagesFinish`. Its 320 writes made 1,446 promotions before the fix.
