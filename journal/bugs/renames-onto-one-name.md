# Renames of many nodes onto one name take quadratic time (open)

Found in release 0.5.0 by an independent test of scale, model-labelled.

Each rank renamed its own file to one common name. That took 0.3 s on 200 nodes, and 12 to 24 s on 400. With two ranks on each of 700 nodes, 1,002 of 1,400 calls gave EIO. Renames to distinct names had no error. All daemons shared 5 or 10 cores.

## Cause

This is from reading the code. `DirectoryEditor::run_change` starts again at the end of the queue if the target is another inode than the one that it has locked. Each successful rename so outdates all waiters. Once their request leases have ended, each wasted attempt also asks its sender for a confirmation while it holds the directory.

## Suggested fix

No fix was tried. Serialize the changes of one target name before their first attempt, as for creations. Detect a conflict before the admission.

## Test

There is no test. No counter shows the attempts, and several ways to stall the renames of 12 nodes gave at most 2 confirmations. A counter of the attempts would allow one.
