# Prefetching the attributes of a directory scan

`find` and `du` on another node than the writer took three serial requests to metanodes for each file: the entry, and an exact query for each of LOOKUP and GETATTR.
A second scan repeated two of them. The writer keeps its write token until it evicts the inode, and `stat` revokes nothing, so the attributes were never cached.

## Options

| Option | Result |
|---|---|
| READDIRPLUS | Not built. With timeouts of 0, the kernel repeats each LOOKUP and GETATTR, so it would save no request. It also costs `ls` the attributes of every file. |
| Prefetch at each listing | Not built, for the same cost to `ls` and `rm`. |
| Prefetch the next 64 names after the lookups of two listed names, and revoke the write token of a small or idle file | **Chosen** |

`find -printf %s` over 1,600 small files in 16 directories, with the disks in memory. The versions alternated three times, at a load of 108 to 159 on 32 cores, so only the counts are exact.

| | Before | After |
|---|---|---|
| First scan, files/s | 1,005; 1,527; 1,448 | 2,810; 2,777; 1,636 |
| Its metanode requests for each file | 3.05, serial | 3.09, of 32 to 64 files at once |
| Second scan, files/s | 1,682; 1,760; 1,699 | 10,143; 13,420; 3,808 |
| Its metanode requests for each file | 2.02 | 0.02 |
| `rm -r` on a third node after both scans, files/s | 299; 497; 267 | 165; 271; 294 |

That `rm` now revokes the scanner's tokens, which probably explains its slower runs. A tree of more than `inode_cache_count` files gains nothing from its previous scan.

## Mistakes

- The first version fetched the committed record, and then needed a fourth request to publish the size. An exact query does both.
- `rm -r` started one prefetch of 64 names in each directory, although it requires a stable directory. The likely cause is the move of the metanode role, after which an inode counts as stable.
  A listing is now dropped at the first lookup that finds its directory changing.

## Not built yet

The rest of a scan's time is in FUSE requests, so 20,000 files/s need timeouts in the kernel, which [a later entry](kernel-cache.md) adds for attributes and names. From reading the adapter:

- Attribute timeouts for directories remove the GETATTR of each path step, but `CallTimer`, `MountGuard::begin_path_step`, `EntryTracker::wait_before_retry` and `ThreadState::find_rename_source` all take that request for the start of a step.
  Without it, the lookups of two unrelated calls look like those of a rename. These need another signal first.
- `PageCacheTracker` assumes that each open drops the pages, and forgets them at the last close. `FOPEN_KEEP_CACHE` needs both changed, and the supervisor must then know every node id with pages, not only the open ones.
- Cached reads must be limited to files without a writer, as [for read-only mappings](shared-mappings.md#result). Even then, a reader that has opened the file before its writer sees torn reads, and makes each append wait for the splice barrier.
