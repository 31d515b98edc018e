# Archives of snapshots gave hard-linked files the contents of others

Found by an independent field test, model-labelled. With node-tar, 19 of 20 files became links to another file, because `st_ino` was above 2^62 and Node.js stores it in a double.
With `cpio -H newc` over two snapshots, 20 of 40 files had the other snapshot's contents, because a file had the same low half in each.

The low half now has an offset for each snapshot, a multiple of 2^32 times the square root of 2, as [incarnations have](cpio-merges-files.md) one of the golden ratio. `st_ino` has bit 52 in place of bit 62.

| Option | Verdict |
|---|---|
| Bit 52 in the id itself | It needs no conversion, but a released cluster may have stored inodes of incarnations from 2^20 on, which would then count as those of snapshots. |
| A table of small numbers | Exact, but it grows with each file that a backup visits. |
| Convert the id for the kernel (chosen) | One function, in the two encoders and where the daemon compares `/proc`. |

**What remains:** 32 bits cannot be unique. Two snapshots share low halves if the counters of two incarnations overlap after their offsets, as in the live tree. After 2^20 joins, a live file can have the number of a
snapshot's file, if the low halves agree too, and after 2^21 joins live numbers exceed 2^53. There is no cost in speed or format.

Test: `test_files_of_snapshots_differ_in_the_low_half_and_fit_into_a_double`.
