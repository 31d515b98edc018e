# SIGBUS when a copy refilled a punched range

**Found by** an independent kernel test, model-labelled, as a regression of [the check for zeroed pages](fallocate-zeroes-cached-page.md). Outside the daemon's PID namespace, a reader of a mapping died
in 30 of 60 rounds of a hole punch and a later `copy_file_range` into the hole, on one node.

**Cause:** A WRITE, SETATTR or FALLOCATE ended the record of the punch, because it holds the inode lock. A copy holds the lock of its target too, but its request names the source.
Its wait for the page was taken for that of the punch.

**Fix:** A copy ends the record of its target. That costs nothing.

**Test:** `test_mapping_outlasts_copy_into_a_hole_from_another_pid_namespace`.
