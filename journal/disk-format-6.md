# Disk format 6

The fixes of the [full file system](metadata-growth-rule.md) add no stored field that an earlier program needs, so they first kept format 5. But they give two stored states a new meaning:
a deleted inode with versions keeps live mappings, which 0.5.0 expects to have been converted, and a disk log can hold more live bytes than 0.5.0 allows.
We did not establish what 0.5.0 does with either. A new number makes it refuse the disks, which is the rule of the format, and costs one write of the superblock and the way back.

`version-6.tar.xz` has the files of `version-5.tar.xz`, and the same test opens both.
