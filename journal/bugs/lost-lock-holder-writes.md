# A program went on writing after it had lost its lock

Found by an independent application test, model-labelled.

## Symptom

A daemon was paused while a SQLite client was in `BEGIN IMMEDIATE`. Another node got the lock and began a transaction. After the rejoin, the first client
overwrote the other's rollback journal, and the database was malformed (3 of 3). `flock lock sh -c ...` set a counter back and exited with 0.

## Cause

An expulsion failed only the open descriptors. The node rejoined, and the holder could open, rename and remove files by path. A restarted daemon knew nothing of the
holders on the dead mount.

## Fix

`LockHolderTable` refuses the changes of holders and their descendants: [lost locks](../../docs/internals/lost-locks.md).

| Option | Verdict |
|---|---|
| Signal the holder | The daemon changes no application, and `flock COMMAND` would need a signal for a whole tree. |
| Do not rejoin while a locked descriptor is open | One idle holder would fail every program of the node. |
| Refuse the process that requested the lock, and its descendants | In `exec 9>lock; flock 9` that process has exited. |
| Search `/proc` once, at the expulsion | Misses a child that inherits the descriptor later and is then orphaned. |
| Inspect the caller and its ancestors at each change, while a lost lock exists | Chosen |
| Let a new grant end the refusal | The program would continue work that it began under the old lock. |
| Refuse every open for writing | A program could not open the file to lock it again. That open changes nothing, so it is allowed, and its writes fail. |

A check at the arrival of a request is not enough, because a handler can wait between two steps while the node rejoins. `Authorizer` compares the incarnation before each change.

## Cost

The first grant to an owner and its last unlock each write 56 bytes to a file in `/run`. While a lost lock exists, each change on that node reads two `/proc` files for each
ancestor of its caller, and for a `flock` or OFD lock also their descriptors. Otherwise a change costs one map lookup. While the node has locks, a change that is in progress
at an expulsion fails with EIO, whoever made it.

## Test

`tests/system/test_lost_locks.py`
