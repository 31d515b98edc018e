# `copy_file_range` accepted overlapping ranges of one file

**Found by** an independent comparison with ext4, model-labelled: the call succeeded where ext4 gives EINVAL, with a daemon in its own PID namespace.

**Cause:** the kernel refuses an overlap only if both descriptors have one kernel inode. A file can have several node ids, for example one for each hard link.

**Fix:** the daemon makes that check for different ids of one inode. It first limits the length to the true size, because the kernel's cached size may be too high.
Only a call that seems to overlap fetches the attributes.

**Not traced:** that comparison once got EINVAL where ext4 returns 0, on a lazily unmounted mount. A cached size that is too high would explain it.

**Test:** `test_copy_between_hard_links_refuses_only_overlapping_ranges` fails without the fix.
