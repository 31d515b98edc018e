# After a restore, `linkat` of an old descriptor names another file (open)

Found by an independent test of the fixes for restored disks, model-labelled. A process had an `O_TMPFILE` file open while all disks were replaced by older images, and a new file got the same inode number.
Its `linkat` then succeeded, and made a hard link of that other file (2 of 2 runs). The manual's restore unmounts the nodes first.

By reading, `FileReopener::admit_request` tests `is_of_other_history` only for the node of the request, and a LINK has its source in `oldnodeid`. No fix was tried, and the repository has no test.
