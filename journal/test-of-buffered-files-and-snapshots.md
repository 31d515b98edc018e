# Test of buffered files and snapshots

Model-labelled. The tester wrote none of the code of [buffered files](buffered-files.md), [snapshots](snapshots.md) or the other changes between 8ff06373 and 23d7628e.
The binaries were their authors' builds of that range, one with the fixes of finds 1 and 2, and finally that of ae8f34c8.

## Method

Real processes ran on one machine, at a load average of 65 to 180, with 2 to 10 mounts, disks in memory, and the default lease and timeouts. A random fault came every 5 to 15 s:
a kill, a pause or an isolation of a node, of the leader, of both, or of two block servers, or a kill of all processes. A kill drops no unsynced sector.
Each cluster ended with `fsck`, which never found an inconsistency.

| Test | Check | Size | Result |
|---|---|---|---|
| One process for each buffered file writes, appends, truncates, punches and syncs through three mounts | Each byte equals a model, or gives EIO and was not synced. The size never shrinks. An overwrite repairs a loss. | 104,390 writes, 399 files, 39 faults | 36 files had a loss; no violation |
| Nine processes share two buffered files | The same, and no append is repeated | 52,434 writes, 10,813 appends, 20 faults | 72 writes gave EIO; no violation |
| `cp`, `tar -S`, `sendfile`, a mapping and a snapshot read a lost range | An error, not zeros | Once each | Passed |
| `fsync` on another node while the writer is killed or paused | Success means durable | 2 | Find 1 |
| One of eight writers of a buffered file is killed | The age of the oldest lost write | 66 kills, in three patterns | Find 2 |
| Six processes change data, names and attributes while snapshots are created and deleted | Each tree is a state of its process during the command, all have one common instant, and none changes later | 117 readings of snapshots, 648 trees, 34 faults | No violation |
| `cp -a`, `diff`, `tar`, `exec`, permissions, refused changes and bad names in a snapshot | The manual | | Finds 3 and 4 |
| Snapshots after an upgrade from d6fd493, at the limit of 256, with a killed leader during 40 deletions, and after the replacement of all six disks | Contents; at the limit also the return of all space | Once each | Passed |
| Buffered writes until ENOSPC and EDQUOT, also with a dead disk, and then a snapshot | The error comes from `write`, and acknowledged bytes are readable | 18 files | Passed |
| The forecast's checkpoint on six mounts, with relays and an idle seventh mount; three were buffered and had a snapshot | Every acknowledged byte | 11 checkpoints, 18 faults | Passed |
| Nodes lapse together with a manager, or flap | Locks exclude each other, and cached reads are current | 1,488 locks, 38,916 reads, 7 faults | Passed |
| Late opens beside watchers, racing creations, and `utimes` before a kill | Sizes, times, one creator | 1,568 opens, 150 races, 90 files | Passed |
| Twelve readers of a fragmented file, beside overwrites and truncations | No old or torn block | 39,047 reads, 8 faults | Passed |
| 42 uneven disks are filled with large and then small shared writes | Every byte, after the loss of two disks | 2,302 MiB | Passed |
| Truncations on three nodes race with `stat`, `sendfile` and limited appends | No size marker is visible | About 630 markers | Passed |
| The [unmerged cache in the kernel](kernel-cache.md) | Equal to tmpfs after each change | 1,636 changes, 9 faults | Passed |
| The audit's `relays` and `lapses-kernel-data`, at 23d7628e | Its promises | 180,449 calls, 22 faults | Passed |

## Finds

| | Find | After the fix |
|---|---|---|
| 1 | Wrong answer. `fsync` on another node waited for the writer's recovery and succeeded, although the writes were lost. | EIO on every node, until a truncation, an overwrite or a punched hole has removed the whole lost range |
| 2 | Loss beyond the promise. A crash lost buffered writes that were 1.9 s old, where the manual says 100 ms. The [deferred flush of shared files](congested-reservations.md) also deferred the retirement of the intent. | At most 0.092 s in 12 kills |
| 3 | A rename could replace `.snapshots`, which hid all snapshots. | EROFS |
| 4 | Root was told that only root can create snapshots, while its node restarted. | Not repeated |

Both random tests of buffered files missed finds 1 and 2. Their models counted a remote `fsync` only without a fault, and accepted the loss of any unsynced write.
The finds came from testing single sentences of the manual. Find 2 needed two changes that were each right alone, a shared file, and a durable overwrite among the buffered writes: two patterns without that overwrite lost at most 0.11 s.

The test missed a third bug, which a stricter check of the simulator then found: a node that opened a buffered file beside two watchers treated it as durable, so its `fsync` synchronized no writer.
On real mounts that lost synced bytes in 4 of 4 files. It lost none at ae8f34c8, or before the faster open. The random tests had only three mounts.

## Repetition at ae8f34c8

| Test | Size | Result |
|---|---|---|
| Buffered files against the model | 13,861 writes, 13 faults | 12 files had a loss; no violation |
| Snapshots | 25 readings, 123 trees, 11 faults | No violation |
| The forecast's checkpoint | 3 checkpoints, 6 faults | Passed |
| Late opens | 1,616 opens | Passed |
| The audit's `lapses` | 29,132 calls, 10 faults | Passed |

## False alarms

- The first model took an append's offset from the file position, which is a documented limit of the kernel.
- One `sendfile` returned 8,192 bytes of a file that never had fewer than 10,000. That fits the documented EINTR at a truncated last page, but was not traced. With a loop until 0, no copy was short.
- A paused node died of SIGHUP. It did so again when the shell that had started the test exited during the pause.

## Changed tests

All changes of existing tests in that range were read. `PreallocatedWriteWaitsForASlowWidening` had begun to accept a first attempt that stores its bytes and returns ENOSPC; it now requires an earlier timeout at that offset.
`OverloadedRelayIsReplacedByTheMostIdleSenderWithoutStolenTime`, which is new in that range, waits 12 s instead of 2.5 s and has a lighter load since the rule for relays changed.
The metadata workload accepts ENOSPC for a removal only with snapshots, as the manual says. The others are as strict as before, or stricter.

## Not tested

- Separate machines, more than 10 mounts, and so the rules for stolen time, slow disks and the managers' machines. Stall times were not checked.
- A kernel whose `stat` returns the cached size during a truncation. By reading, the [marker of a pending truncation](bugs/splice-ends-at-an-obsolete-size.md) stays hidden there if the truncation succeeds: earlier replies are applied before the marker is set, and later ones wait.
  If it fails, nothing waits for its error reply, so a `stat` that the kernel applies before that reply may show the marker.
- ACLs in snapshots, and libaio and io_uring on buffered files.
