# Large objects, and a metadata log that grows

Nothing here is built or measured. It records the design, and why it is not the obvious one.

## Problem

With [placement groups](placement-groups.md) the metadata capacity grows with the disks, but two limits remain. An object is in one group, so it has at
most the 10.5 GiB of one area; the block map of a 1 PiB file of 1 MiB writes is about 45 GB. And an area is fixed at 16 GiB, with an index in memory
that a scan rebuilds; one billion files at about 200 bytes and five replicas are 1 TB.

## Pages in many groups

| Option | Verdict |
|---|---|
| Hash the page id into the group | One range tombstone no longer deletes a checkpoint's garbage or an object, so each deletion goes to every group. |
| Stripes: the pages of a large object have one of up to 256 derived owners | Proposed. The block layer does not change, and a deletion goes to the stripes that the root block lists. |

The difficulty is the [reservation](metadata-reservations.md). A writer reserves in the object's own group, and cannot know where the metanode will put
the page. If the stripe followed from the page id, growth would land in groups where nobody had reserved it, and a flush could wait for ever again.
So the metanode must choose:

- The stripe is in the high bits of a child pointer, and 0 is the object's own group. Objects of format 1 are then valid as they are.
- All new pages of one checkpoint interval go to one stripe. The metanode picks it by free space, and reserves there at the level of calls. If that is
  refused it uses stripe 0, where the writers' reservations guarantee the space.
- A root block lists a stripe one checkpoint before its first use, so that a replay deletes the pages of an interrupted checkpoint in every listed stripe.

## A log in segments

- The log takes segments of 16 MiB from the allocator of the data area, and each segment names the next, so a gap still proves corruption. The anchor lists
  the tail segment. A reserve of segments keeps the levels of the reservations valid when file data has filled the disk: the capacity in the usage report
  is the segments held, and it grows before the area becomes congested.
- One circular log copies each cold record once in each lap, which is already 4.9 bytes for each written byte when it is nearly full
  ([versioned-blocks.md](versioned-blocks.md)). At this size, cold records must leave the log: the compactor writes them as sorted runs, one for each
  replica set and level, as in a log-structured merge tree. Tombstones are purged by generation as today.
- Memory then holds the index of the log, and one key for each 64 KiB of a run. The bucket digests and byte sums are stored with each run, so a restart reads
  the list of runs and at most 128 MiB of log.
- Runs that are sorted by the bit-reversed hash of the owner make a split a change of their key ranges, and a move a copy of whole runs.
