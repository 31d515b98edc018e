# Full and lost metadata

## A reserve for removals

A block server refuses new log records at 82% of its metadata area. Removals are log records too, so an area that reaches
that level with live objects can never be emptied. Growth is refused at 66%, but hole punching was exempt unless one of two
heuristics applied, and a punch can add a block map entry, a region table entry and a sender state.

| Option | Result |
|---|---|
| Refuse every punch at 66% | A punch that frees data would fail as soon as a write does. |
| Let the block server admit only the log records of removals | Not built. Records are acknowledged in order, so one refused record would block the removals behind it. |
| A second level, 73%, at which punches are refused too | Chosen. It replaces both heuristics with one bit in each reply. |

[Reservations](metadata-reservations.md) have since replaced these levels. `NodeContext::ensure_metadata_space` was the only wait.
A directory change called it only after it had found, under its locks,
that it would add bytes, so EEXIST and a rename that adds nothing no longer wait for three lease periods. A write checks once,
with its token pinned, and discards its payload if it is refused.

The levels hold back new calls, not those already admitted. Enough concurrent large `setxattr` calls on a very small disk
could still pass from 66% to 82%. That is by reasoning, and was not reproduced.

## Reporting a loss

After a wipe of more than `f` replicas, catch-up copied whatever remained, and `status` said healthy.

| Option | Result |
|---|---|
| Nodes report a missing page or inode when they meet one | Not built. It is silent until someone reads the file, and a lost log record leaves nothing to meet. |
| The replica that ends a catch-up as one of more than `f` incomplete ones records it | Chosen. It needs no new message, and did not fire in 1,000 simulator seeds within the tolerance. |

The report says "may be lost": one surviving replica usually has everything, but nothing can prove it. So it needs an end,
which is a clean `fsck`. The loss and its acknowledgement are two counters that merge by their maximum, so that a later
replacement of a disk forgets neither. A rollback of more than `f` disks to the same moment is still not detected.

## An append to an unreadable inode

It failed with EIO and leaked its extents. The first fix, to free them unless an attempt was in doubt, did not pass the test:
the first attempt had been addressed to a metanode that had left, and counted as in doubt although it was never sent. With a
real attempt in doubt and an unreadable inode, nothing can tell whether the append was applied, so its extents stay allocated
and the node logs an error.
