# Recovering a region whose record is lost

## Problem

A lost page of the region table holds the records of many regions, each with up to 256 MiB of file data. The salvage dropped them, and
the reconciliation then trimmed their shards, although every sector was intact. So one metadata page cost gigabytes of data.

## What the disks know

| Field of the record | On the disks |
|---|---|
| Disks, versions, rows | In the shard tables |
| Shard index | In each sector's trailer |
| `checksum_seed` | Not stored. But a CRC is invertible, so any sector gives the one seed with which it is valid. |
| `k` | Not stored. With all shards present it is their count less `m`, but nothing says that all are present. |
| Packed ranges | Nowhere |

The danger is a wrong `k` or a packed layout taken for a plain one. Every sector would pass its checksum, and a read would return other bytes.

## Options for `k`

Only the last was built.

| Option | Verdict |
|---|---|
| Require every disk to answer | Metadata is lost when more than `f` disks are, so this refuses the usual case. |
| Assume the widest stripe | Wrong for narrowed regions, and after a change of `max_data_shards`. |
| Put `k` and a packed flag into the seed or the version | Needs only `k` shards, but does nothing for the regions of format 1. |
| Try each `k`, and compare the parity | Chosen. It needs `k + 1` shards, and no change of the format. |

The parity of zeros is zero in every code, and a file of one repeated byte looks like replicas. So a row counts as evidence only if the compared
payload is neither zero nor equal to the first source, and `k = 1` is tried only if the cluster is configured for it. The test runs every subset of
shards that lacks at most three, with random, constant and zero data.

Packing gives all shards the version of a move. A shard with the first version therefore proves that its seed belongs to a plain layout. A region all of
whose shards have moved one by one is refused too, since it looks the same.

## Live ranges

All bytes of the allocated rows become live. That revives freed bytes, which is safe because an extent names the same bytes for ever, and
`fsck --repair` frees them again. Pages split a region between its record and its ranges, so the same step also runs for a region whose record survives.
Only the lost key ranges are searched. A search of all shards would revive the regions that were deleted in the last second, on every salvage.

The owner of a region that was open is unknown, so it is recovered as closed while its owner may still write. A move cannot miss such a write: it fails
while a live row is unwritten, and each row is written once.

## Not done

- Compacted regions. The shard table could hold a copy of the packed ranges, at up to 60 KiB for each shard.
- The regions are probed one after the other, while the table is out of service. That was not timed for a large table.
