# Draining to a narrower stripe

## Problem

A drain moved single shards, so it kept each stripe's width. A cluster that grew from 3 to 6 disks and shrank to 3 refused the last removal in 2 of 10
runs, whenever a region had been written in between. The system test first avoided that with `max_data_shards = 2`, which a model-written review rejected:
any disk should be removable with the default settings.

## Options

| Option | Verdict |
|---|---|
| Refuse, and document it | The administrator's only remedy is to copy the files, without knowing which. |
| Drop one parity shard | No copy, but less redundancy. |
| Two shards in one failure group | The same. |
| Copy the region to a packed layout of the widest remaining stripe | Chosen. Widening and compaction already use that move, and readers already handle a changed layout. |

A narrower stripe takes more sectors. A check for each region alone would start a removal that fills the other disks and then fails. So no region is narrowed
unless all live bytes fit the remaining disks. That check ignores partial rows and the space for the last copy, so a removal close to the limit can still
fail later, and leaves the disk draining.

A dead disk that is not being removed narrows nothing: it may be replaced, and the copy would cost capacity.

## The seed of a packed layout

The guard `widen_seed` had been dropped when compaction replaced widening. It is not redundant: the executor encodes again only if the seeds differ. Without
it, a copy to another width is refused as invalid, and a compaction at the same width copies the old rows, after which reads return wrong bytes.
