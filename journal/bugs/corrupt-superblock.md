# One damaged sector took a disk out of service

Found by an independent storage test, model-labelled. After one flipped bit in the magic or the version of the first superblock, or a misdirected anchor
there, the block server exited with "foreign data" or "newer format version 7", although the copy was valid.

The server used the copy only if the first sector had the magic or was torn, and it trusted the version of a sector with an invalid checksum.

The version now comes from the copy that is used. Valid anchors alone were rejected as proof that the disk is still ours: a partition table, a swap header
and some RAID superblocks take only the first sector. So that sector must also look like damage: at most eight flipped bits, a valid GyreFS checksum, or no
run of 32 zeros, which each of those headers has. A misdirected data sector with such a run is still refused, and the message names the remedy.

Two tests had simulated a newer format by changing only the first copy, which is this fault. They now change both. There is no cost.

Test: `DiskFormatTest.OpenRestoresAFirstSectorWithoutTheMagicOrTheVersion`.
