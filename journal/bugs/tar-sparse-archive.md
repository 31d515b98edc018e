# `tar --sparse` wrote a corrupt archive

Found by an independent test of applications, model-labelled.

For a file of 47,008-byte records with gaps, `tar --sparse` exited with 0. `tar -t` then failed, and Python's `tarfile` restored 1,826,162 of 3,947,008 bytes wrongly and omitted the later members.
A full extraction by GNU tar itself was right, which is all that our test had checked.

`SEEK_DATA` and `SEEK_HOLE` were exact to the byte, where local file systems report whole blocks. GNU tar pads each data range to 512 bytes, but records the unpadded sum as the member's size.

A hole is now an aligned block of 4 KiB without any data. 512 bytes would suffice for tar, but 4 KiB is what programs meet on ext4 and XFS. POSIX allows zeros to be reported as data.
A sparse copy takes up to 8 KiB more for each data range.

`test_sparse_archive_of_unaligned_records_is_valid` and `test_holes_are_whole_blocks` show it.
