# The mappings of a read-back

## Problem

On [700 machines](first-run-on-700-machines.md#the-read-back), the read-back of 3 TB ran at 21.9 GB/s on machines that were 68% idle. Each read asked the metanode for its mapping, and waited 300 ms there.
On one machine, the read-back of 250-byte records by 22 mounts of 32 ranks [had lost up to half of its rate](data-plane-cpu.md) since `d6fd493`.

Both have one request for each read. In the small case the metanode's event loop is the limit in both versions: for the same 180,000 requests it used 2.6 to 2.8 s in `d6fd493`, and 3.2 to 3.3 s in `8ff06373`,
where it returned 1.0 to 2.1 million mappings instead of 0.9. A log of the fetches showed why that number varies. When 256 mappings span about one step, a handle does not count as strided, and all 32 ranks of a mount
fetch the same 256 at the same time. Which change made the requests dearer was not bisected.

## Options

| Option | Verdict |
|---|---|
| Size the fetch by the number of open handles | Not built: with ranks dealt round-robin to the mounts, their records are not adjacent, and every fetch would be wasted. |
| A margin that grows while misses are adjacent to cached mappings, for strided handles only | 14,300 requests instead of 88,600, but still 1.0 million mappings. The other handles fetched duplicates, and a miss a few records beyond the cached ones did not count as adjacent. |
| One window for all handles of a file: a margin that grows with any nearby miss, a wait for fetches in flight, and a first reply of 32 mappings | Chosen |
| The metanode follows a writer's region, and returns the mappings of many steps | Not built. It would save another factor of about 14, and let several ranks of a mount read ahead, but scans about 120 entries for each step. |
| Read pages without the inode's lock | Not built: a checkpoint may erase the page meanwhile, and the read must then neither report damage nor repair a replica. |
| The holder of the lock reads the pages of all waiting requests | Chosen. In the simulator, 22 reads of a cold block map, which need 27 pages, take 0.8 ms together, and one alone 0.6 ms. |

## Results

22 mounts x 32 ranks read 46 MB in records of 200 to 300 bytes. The versions alternated twice, on a machine with a load average of over 200, so the counts are more reliable than the rates.

| | `d6fd493` | `8ff06373` | With the window |
|---|---|---|---|
| MB/s | 11.0, 12.1 | 9.0, 9.2 | 19.6, 18.5 |
| Requests to the metanode | 188,759, 188,871 | 179,494, 183,139 | 6,815, 6,805 |
| Mappings | 891,202, 885,864 | 2,072,758, 1,014,105 | 353,650, 347,373 |
| CPU s of the busiest event loop | 2.75, 2.58 | 3.31, 3.17 | 1.22, 1.23 |

The short first reply also serves the terrain: 40 mounts x 4 ranks fetched 6,517 mappings instead of 34,226. A file with more than 32 mappings pays one more request for it.

The first version fetched its margin again after the cache was trimmed in the middle of a long read. A sequential handle now has no margin behind it.
