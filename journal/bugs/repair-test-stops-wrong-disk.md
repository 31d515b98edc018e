# A repair test stopped the wrong disk

Found by CI on another machine: `test_repair_ends_if_the_rest_of_a_lost_row_is_on_a_stopped_disk` got EIO for the sector that the repair must keep.

The first guess was a loss in the product, because the leader had stopped during the recovery of the repair's node. 48 runs on a loaded machine did not reproduce it.
The log showed one restart of node-0 more than usual, so `write_full_stripes` had discarded a narrow stripe and written the file again.
The test searched whole disks for the first sector, found the freed copy, and corrupted the live one. EIO was the right result.

A pause of one block server for 0.7 s forces that repetition. The test then failed in 11 of 15 runs, once with the same EIO.
It now searches and corrupts the sectors of the file's regions, with the same assertions, and passed 12 of 12 such runs.
The other callers of `write_full_stripes` passed two runs each with the forced repetition.
