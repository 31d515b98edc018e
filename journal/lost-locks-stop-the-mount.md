# A lost lock stops the mount, and uncontended locks are reclaimed

## Problem

An expulsion or a restart of the daemon takes a node's locks away, and Linux cannot tell the holder. SQLite then deleted the rollback journal of the next holder
([first report](bugs/lost-lock-holder-writes.md)). Up to `d6fd493`, the daemon refused only the processes that relied on the lock: the holder and its descendants.
To find those, it recorded every fork of the machine while any lock existed, and searched the ancestors of each caller. That took 1,450 lines and about twenty bug entries,
and still had five open ways to write or read without the lock, such as an orphan from while no daemon ran, or `sendfile` from shared pages.
Each fix left a smaller case of the same kind, because the set of processes that rely on a lock is not visible to a file system.

## Options

| Option | Result |
|---|---|
| Refuse only the locked file, as NFSv4 and CephFS do | The SQLite case stays open: the journal is another file. |
| Refuse the holder's user | `su` escapes it, and root always has a process. |
| Keep tracking processes | The open cases above have no remedy. |
| Stop the whole mount until the release | Chosen. On a local disk, a lock protects nothing after its release either, so this needs no knowledge of processes. |

The stop alone is too costly: HDF5 locks every open file, so any pause of 4 s would stop a node with an idle notebook for ever. Two mechanisms bound that.

**Reclaim.** The lock server keeps the locks of a recovered incarnation until somebody else needs them. Decisions:

- *`F_GETLK` revokes too.* The first design deleted an entry only at a conflicting grant. But a program that asks whether a holder is alive, gets "no", and cleans up, has observed the loss.
  `NO_QUERY_REVOCATION` in `spec/lock_reclaim.pml` shows the resulting history.
- *Waiters precede a reclaim.* The opposite order is also safe, and loses fewer locks. But `gyrefs node expel` is the documented way to free a lock that a hung job holds, and an expelled node rejoins before it is recovered.
- *A reclaim names all incarnations since the last confirmed one.* With only the last, a second expulsion during the reclaim loses the lock, whichever of the two the node names.
- *The node reclaims what the application holds,* not what its lock client held. The client's state ends with the incarnation, and includes grants that no call has returned.
- *A new lock server reclaims nothing.* It cannot know what its predecessor has granted and seen released. Storing that would put a commit into each lock call.
- *The entries have a size limit and no timeout.* A timeout would lose locks for no gain, and would not bound the memory.

Read-only descriptors that had been locked used to fail for good. The stop makes that unnecessary, so they are reopened like the others, and an HDF5 reader continues.
A POSIX owner is no longer tied to an incarnation: a process would otherwise conflict with its own reclaimed lock through a new descriptor.

**Timeout.** After 30 s the daemon terminates the holders. Decisions:

- *For a POSIX lock, only its process.* Signalling everyone with the file open would also end readers that cannot have the lock.
- *The device number does not identify a dead mount.* The kernel gives it to the next FUSE mount once the last descriptor is closed, and a second mount of the same cluster has the same inode numbers.
  A `statfs` that fails with ENOTCONN would tell a live mount from a dead one, but blocks on a paused one and cannot tell two dead ones apart. The inode number of `/sys/class/bdi/MAJOR:MINOR` differs for each superblock, and its read never blocks.
- *A refused request waits for a new search.* With a periodic search alone, the command after a holder's exit got EIO for up to one period, because a dead mount reports no close.

## Measurements

Three runs of 180 to 240 s had three nodes, each with a SQLite writer and a `flock COMMAND` counter, under 109 random pauses, expulsions and kills. All 1,769 commits and 2,242 increments were intact.
SQLite reported `database disk image is malformed` 12 times, which looked like a read without the lock. In the two runs that counted failed reads, all 9 reports followed an EIO, which SQLite maps to that message.
The default lock workload of the simulator is so contended that no reclaim succeeded in 700 seeds, so `--idle-locks` was added: 8 reclaims in 200 seeds, and it detects a missing revocation within 44.

The commits are `78810eb3` (protocol) and `e38c06db` (mount).

## Left

A lapse of the lease still fails the writable descriptors, so a writer keeps its lock but must reopen its file. To let a node resume, the server can hold the locks longer
(`LockService::get_release_state`); a reclaim is already deferred while the old incarnation holds them, and calls already wait for it.

## Simulation

Only real mounts tested the stop and the timeout, and neither had a guard. `LostLockTest` runs the product's `LockHolderTable` and `LostLockMonitor` on simulated nodes. The search of `/proc`, the signals and the record file are replaced at link time,
which needed no interface in the product. It detects the absence of seven guards, and found no bug. The request handlers are not part of it, so the second check before the reply to a read still has only system tests.
