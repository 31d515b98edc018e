# Renames of many nodes onto one name took quadratic time

Found in release 0.5.0 by an independent test of scale, model-labelled.

Each rank renamed its own file to one common name. That took 0.3 s on 200 nodes, and 12 to 24 s on 400. With two ranks on each of 700 nodes, 1,002 of 1,400 calls gave EIO. Renames to distinct names had no error. All daemons shared 5 or 10 cores.

## Cause

`DirectoryEditor::run_change` started again at the end of the queue if the target was another inode than the one that it had locked. Each successful rename so outdated all waiters. Once their request leases had ended, each wasted attempt also asked its sender for a confirmation while it held the directory.

## Fix

An attempt now compares its inodes with the entries before the admission. A change that has lacked an inode twice takes the data token of the directory, which had no other use, so such changes retry one at a time. That covers `unlink`, `rmdir` and `RENAME_EXCHANGE` too.

A queue for each name at the metanode, as for creations, was rejected. A rename runs at the metanode of its source directory, so renames from a directory for each rank would not share that queue.

Four ranks on each of 700 nodes now rename without an error. The longest call took 25 s, on a machine with a load average of over 300 (one run). The calls remain serial, with one confirmation each.
A removal or rename looks its entries up once more, in memory.

## Test

`CollectiveCallTest.RenamesOntoOneNameTakeLinearAttempts` allows 1,000 attempts for 200 renames, from one directory and from 200. With the guard `serial_directory_retry` disabled, they take 10,985.
