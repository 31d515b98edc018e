# A removed working directory gives ESTALE after an expulsion

Found by an independent test of the fix, model-labelled. The bug is open.

A process removed its working directory, and its node was then expelled by a pause of 6 s. `opendir` gave ESTALE in 2 of 2 runs, and succeeded without the pause.

**Cause:** the handle in `removed_inodes_` belongs to the expelled incarnation, so the cluster deletes the inode.

**Regression:** no. Before [the fix](removed-fifo.md) in `b833e65`, ESTALE needed no expulsion.

No fix was attempted, for lack of time. **Left to try:** answer `opendir` of a directory that is known to be removed with an empty listing, without its inode.

`test_removed_working_directory_can_be_listed_after_an_expulsion` is the expected failure.
