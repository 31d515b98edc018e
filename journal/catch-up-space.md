# Space for a catch-up

A replica counts toward no majority until it has merged its peers. Three faults kept that merge from ever fitting.

## A full cluster of format 1

`d6dd66b` filled six disks of 64 MiB with attributes of 30,000 bytes. After the migration no leader was elected. The first guess, from reading,
was that the transaction which indexes the region table got no reservation. `status` showed an earlier step: five disks were in `catching_up`
with 1.7 MiB of objects beside the node's log, and the one disk without that log had 3.3 MiB. It had accepted writes that the others had refused.
The catch-up needed pages, pages needed a complete shard table, and that needed a leader.

The last option was built first, in cc4094b, and then replaced.

| Option | Verdict |
|---|---|
| Raise the levels | The union of the replicas exceeds the whole log. |
| Treat a peer whose entries do not fit as absent | That peer may have the only copy of an acknowledged write after one rollback, so it weakens I2. The replay would then stop at the same limit, because its reads write those entries back. |
| Refuse only the keys that are missing | Safe, but the replay needs exactly those keys. |
| Read the region table before the election, to learn the free sectors | Rejected at first, wrongly: its replicas are not caught up either, and its log is not replayed. |
| Evict into sectors that have only zeros | It is local and cannot lose data: a row without a sector reads as zeros too. |

Format 1 took the shortest free run that fitted, so the scan starts at the end of the data area. That cluster then mounted.

## The same cluster on used disks

A disk that was once full, or was formatted over old data, has no zeroed sectors, so its catch-up still never ended. Only the last option was built.

| Option | Verdict |
|---|---|
| Take the sectors whose trailer cannot belong to a region | Covers random bytes. The sectors of a deleted file are valid, and only the region table distinguishes them from live ones. |
| Keep the overflow in memory, without counting it as durable | The election and the replay need durable writes, and those have no space either. |
| Overwrite parity sectors, and rebuild them later | Lowers the redundancy of stored data. |
| Run the real replay on an overlay in memory | Gives one outcome of the changes in doubt. The later replay can choose the other one, in which a moved region is still at its source. |
| Count every region record in any page or log as live | Safe, but the records of a file that was deleted just before the crash can cover the whole disk. |
| Read the table and its logs from the union of the replicas | Chosen, in place of the scan for zeros. A catch-up only stores that union, so a reader can compute it without space. |

The union may differ from the later replay in the changes in doubt. Each kind needed its own argument:

| Change in doubt | Only the union has it | Only the replay has it |
|---|---|---|
| Creation of a region | Too many sectors count as used. | It was never granted, so nothing was written. Adoption skips the sectors of pages. |
| Free | No file refers to the bytes, and the free is repeated. | Too many sectors count as used. |
| Move | Both layouts count as used. | Format 1 recorded the target nowhere before the move. This needs a replica that did not answer, and the trailers then protect the target. |

The check of the trailers is not made when all replicas answer. Region ids restart at a format, so it could exclude every sector of a disk from an earlier cluster.

`d6dd66b` wrote five more clusters with two live files. In two of them it first filled the data areas with a file and deleted that; in the others the
unwritten sectors got random bytes. With the scan for zeros, none mounted within 40 s. Now all five mounted in 15 to 18 s on a loaded machine, and returned
both files. So did three runs with one or two block servers stopped.

Two cases remain. A disk whose log and data area are both full of live data has no space for the union. A cluster that was filled
to the last row, and then with attributes, did not mount within 40 s, with this version or with `d6dd66b` itself. A damaged region table yields no sectors,
where the scan for zeros could; by reading, format 1 cannot open such a table either.

## File data took the sectors of a replacement

A zeroed disk reports a page quota of 0. With 28 MiB of metadata on each of six disks, `df` rose from 61 to 75 MiB after a replacement, and a
writer put 42 MiB of file data on a disk of 56 MiB. The disk stayed in `catching_up` in the third attempt, while `status` showed no failed group.

| Option | Verdict |
|---|---|
| The leader keeps the previous quota | A new leader does not know it, and metadata grows during an outage. |
| No file data for a disk that is catching up | Exact, but one placement group that awaits its salvage would stop all writes to its disks. |
| The block server asks for the size that its peers report | It can get a lease before it has reached them, and a bucket's bytes do not give the sectors of its pages. |
| The leader estimates the quota from the disks with the same placement groups | Chosen. It needs one flag in the existing exchange. |

`df` now stays at 64 MiB, and the disk caught up in six of six attempts. The estimate assumes that a disk's groups have equal sizes. The disk log
absorbs an error of up to 57 of its 64 units.

## A slow replacement started again and again

The test of that fix gave the replacement a latency of 50 ms, and it had still not caught up after 60 s. Its pages grew to 15 of 19 MiB and then
fell back, several times. The peers delivered entries faster than they were evicted, so a merge failed with ENOSPC. Each retry found the purge round
of an empty replica, took it for a rollback, and discarded the copy. That discard is needed in general, so an entry now waits up to 5 s for space.
A failed call to the peer still restarts the copy of that placement group.
