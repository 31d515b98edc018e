# Snapshots

A backup beside a running job mixed two checkpoints, and nothing undid an `rm`. The goals were one instant across 700 writing nodes, no call longer than 1 s, no cost for the
checkpoint with ten snapshots, and none without any. [The mechanism](../docs/internals/snapshots.md) has the result.

## Where old state lives

| Option | Why not, or result |
|---|---|
| Shared tree pages (ZFS) | Checkpoints, garbage and replay would all change, and extents would need reference counts. |
| An undo record for the first change of each key (LVM, GPFS) | A new name or range needs an "absent" record, each overwrite must read the undo records first, and a deletion must merge them into the previous snapshot. |
| **A birth in each entry, and replaced entries as versions in the same object** | A write reads nothing more, each version is purged by itself, and each extent keeps one owner. |

## The instant

Epoch tags on writes, without a pause, give a causal cut. They miss two programs that synchronize through MPI, and a metanode would have to apply late writes to the past. So changes pause.

The first design had the gate at the entry of each call. A node with 128 ranks can have 1 GiB of payloads in flight, which takes many seconds on a saturated cluster, and every
other node would wait for that. A payload has no effect until it is logged, so a write takes its pass after it. The first design also paused all nodes for up to 5 s if one was dead
but not yet expelled. A round with open gates now comes first, and the first three attempts give up after 0.7 s.

## Changes to the first design

| First design | Built | Reason |
|---|---|---|
| A slot in the top byte of an inode id, reused after a deletion. Node ids, open files and caches store the snapshot id to detect that. | Each process assigns ids, and never reuses one. | The FUSE adapter needs no check, and incarnations have 30 bits in place of 24. The price is that `st_ino` differs between mounts, and that exclusive `flock` is refused. |
| The key `V, death, old key` | `V, old key, death` | With one old snapshot and hourly ones, a read of the old one would search one group for each hour that has passed. Now it is one scan. |
| Registrations in the catalog | In the root directory's object | It already has a metanode, a salvage and a paged query, and the catalog stays in memory. |
| One registration for each epoch in which an inode gets versions, erased once it has none | One for each header version, with its birth and death | The leader can tell from the entry alone whether a deletion concerns the inode. |
| `is_retained` | `is_deleted` with `has_versions` | Charges, ESTALE and fsck's namespace check needed no further case. |
| Repairs preserve nothing. | They preserve as any change does, and the next pass repairs the version. | No special case in the metanode. The readable rest of a lost row stays readable in the snapshot. |
| `.snapshots` always exists. | It exists while there is a snapshot. | A cluster without snapshots behaves as before. |

Reading found four gaps. A purge changes the header, which made a header version for the newest snapshot, whose deletion made the next one, without end; a purge now
has its own epoch field. A file that was unlinked but still open stayed in every later snapshot. `project remove` ended the coverage of a project's snapshots. And `rmdir` of a project made them unreachable.

The simulator found one bug in the first version: a lookup with a cached entry in a deleted snapshot took ESTALE for a lost inode, and gave EIO (5 of 40 seeds).
With full metadata areas, it also showed ENOSPC for the removal of files that no snapshot contained, because the node reserved space for versions whenever any snapshot existed (2 of 60 seeds had such
errors, which a covered file may still get). The metanode now fails only a change of a covered inode.

## Results

| Case | Result |
|---|---|
| `simulate --snapshot-nodes N`: three snapshots while each node writes and appends every 200 ms. The longest call, in simulated time, without bandwidth limits. | 7 ms with 100 nodes, and 39 ms with 700. Most of it is the interval between commits of the cluster record, 50 µs for each member. |
| `gyrefs bench forecast` on 32 mounts of one machine, at a load of about 150, with a snapshot every 200 ms; three runs each, alternating | All 44 snapshots needed one attempt. The pause had a median of 38 ms and a maximum of 140 ms. The longest call was 1.05, 0.63 and 0.71 s, and without snapshots 0.71, 0.35 and 1.20 s. |
| A checkpoint of 1 GiB on 8 mounts, without and with ten snapshots; five runs each, alternating, at a load of about 100 | 1606, 1580, 960, 640 and 829 MB/s without, and 658, 1582, 1525, 681 and 695 with. The load decides these. The CPU time of all daemons was 6.3 to 7.3 s without, and 6.4 to 7.1 s with. |

700 real mounts have not been measured. The simulator at first missed the absence of the gate in 150 seeds, because few changes fell into the milliseconds of a creation. Its clients now make
changes without a pause during one, and it finds that in 2 of 63 seeds.

One run each on three mounts of a busy machine: `tar` of 3,000 small files took 5.4 s live and 5.2 s from a snapshot, a read of 600 MiB 1.4 and 1.7 s, and `rm -r` 11.4 s without a snapshot and 8.1 s with one.
The creation took 41 ms, and the deletion, which purged all of those files, 0.65 s.

An independent, model-labelled test found no wrong state in 34 snapshots with faults and ENOSPC. It found that a rename onto `.snapshots` succeeded, and hid all snapshots; the metanode now refuses that name.
