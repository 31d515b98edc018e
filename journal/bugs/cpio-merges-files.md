# cpio restored one file's contents under the names of another

Found by an independent backup test, model-labelled, with two hard-linked files and a remount between them. `caab361` has it too.

An inode id was the creator's incarnation, followed by a 32-bit counter from 1. cpio stores at most the low 32 bits, and joins the names of hard-linked files with equal numbers.

| Option | Verdict |
|---|---|
| Report a permutation of the id as `st_ino` | It would also cover old files, but changes their numbers under incremental backups, and the adapter compares ids with `/proc`. |
| 32-bit ids from a central allocator | Exact, but a new format and a new step in each creation. The salvage also derives incarnations from ids. |
| Start each counter at the incarnation times 2^32 divided by the golden ratio (chosen) | The starts of 700 incarnations are at least 3.1 million apart, and those of 4,096 at least 744,000. No cost. |

Files of earlier releases keep their numbers. The default format of cpio has 16 bits, so no numbering can serve it. An independent test, model-labelled, made it collide after 61 remounts,
while `-H newc` was right.

Test: `test_files_of_different_nodes_differ_in_the_low_half_of_the_inode_number`. Without the fix, 200 files have 60 different low halves.
