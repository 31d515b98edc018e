# A block server overwrote the partition table of a reused disk

Found by an independent test of the operator's tools, model-labelled. A removed disk got an MBR from `sfdisk` and an ext4 partition. When its old unit started
again, the block server restored the superblock over the MBR, and appended to its log within the partition. `caab361` does the same.

`fdisk` and `sfdisk` keep bytes 0 to 439 as boot code, so the magic survived, and every first sector with the magic counted as a damaged superblock. The
[earlier fix](corrupt-superblock.md) had assumed that a partition table replaces the whole sector.

A first sector with the MBR signature now counts as damage only by the stricter rules for one without the magic. Applying those rules to every sector was rejected:
it would refuse a superblock with a few overwritten bytes. A reuse that leaves the first sector intact still goes unnoticed. There is no cost.

Test: `test_disk_with_a_partition_table_behind_the_magic`.
