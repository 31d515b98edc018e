# Damage beyond the fault tolerance, and its repair

## Problem

The B+tree leaves of one file were removed from all replicas. A node wrote one byte to it and was killed. Its write batch was repeated
every second for ever, so its recovery never ended, its tokens on intact files stayed held, and after a restart the token servers
waited for it before they granted anything. A review of every loop in `src/fs`, `src/storage`, `src/manager` and `src/token` found these
others without an end:

| Loop | Cause | End |
|---|---|---|
| A recovery step | A lost page, a gap in the change counters, a malformed log block or record | Replay applies what is readable, and records the rest |
| A cleanup | An unreadable block map | Salvage, and at most 8 failures |
| The leader after a failed load of the region table, and each client of a table whose commit had failed | The failure was permanent | The next leader salvages the table |
| An election | A malformed cluster record | Restoration |
| A size report | The stored generation was lower than one that the writer had seen | The metanode raises it |
| A read | 100 attempts for a freed extent, each waiting 0.7 s for a lost one beside it | EIO comes first |
| The first write of a node on small disks | Three reservations that each fitted, and never together | No surplus after a refusal |

The loops of `src/token` and the others wait for a member or a view, and end with its recovery. A read of a versioned block waits for a
majority and never fails, so "unreachable" and "lost" needed no new distinction: every error from an object is permanent.

Two faults were worse than a stall. A missing log block looked like the end of the log. A wiped cluster record looked like a new cluster,
which would have used inode numbers again. Both were found by reading the code.

## Where a lost range is stored

None of these options was measured. They add no work while nothing is lost.

| Option | Consequence |
|---|---|
| Any lost page makes the whole file unreadable | One 16 KiB page costs a 3 TB checkpoint |
| A new kind of mapping | Every user of the block map needs a case for it, and one that is forgotten shows zeros |
| **An extent of region 0** | Splitting, truncation, overwriting, `SEEK_DATA` and frees already work. Only the read has a new line. |

A file whose root block is lost has no size. A placeholder of size 0 reads as an empty file. One of 1 PiB with a lost range gives EIO at
every offset, but programs that allocate `st_size` bytes would fail in another way first. So it has a flag that only a truncation to 0 clears.

## How a page is dropped

| Option | Consequence |
|---|---|
| Write an empty page in its place | A deleted key can never be written again |
| Close the object, and rewrite its blocks without the log | No replay supersedes a root write in doubt |
| A logged operation that prunes a subtree | Replay meets lost pages that the owner never saw, and needs the next option anyway |
| **Drop it in memory, and store its key range in the root block** | The storage layer needs no knowledge of inodes, and a crash at any point only repeats the discovery |

The first version took the range from the parent. After the other children were dropped, the last one covered all keys, which stands for a
lost root. A file that had lost all its pages then lost its size too. The first system test found that; 700 simulator seeds had not, because
EIO was a permitted result.

## A lost log

The lost records name unknown files, and an acknowledged write must not be replaced by older bytes.

| Option | Consequence |
|---|---|
| Go on, and report it | Old bytes show |
| Keep the member unrecovered until an administrator acts | Exact while the token servers run. After their restart nothing is granted, which is the original fault. |
| Mark each inode durably before its first change by a node | Exact, but a further quorum write for each small file and each handoff |
| Copy the list of inodes to the node's other ring | The same cost, and the two rings share `2f` of their disks |
| **Ask the token servers, and else suspect every older file** | Free. After a full restart, old files give EIO until `fsck --repair`, while the namespace and new files work. |

Suspicion is in the cluster view and not in the inodes, because most suspects are intact, and one commit can end it. "Older" was first
meant to be the incarnation in the inode number, but a node that stays mounted would then create suspect files. It is an epoch in the inode.

Wrong guess: that a manager's log could be ignored, since a manager is a metanode only during a replay. After a clean shutdown the last manager's
log is unreplayed, so suspecting it would make every wipe block all files. But 3 of 3,000 seeds read old bytes: the cleanups that the leader
adopts made it a metanode again, for good. It now evicts its inodes each second, and checkpoints before it acknowledges a change.

## A replica set without a complete replica

The union of the damaged replicas is right unless the newest version of a block is lost on all of them, and nothing can show that. Serving it
at once would return old metadata with only a line in `status`. A command of its own was rejected, because a repair must follow anyway. So
`fsck --repair` allows it, and prints that files may be outdated. A set whose replicas are all wiped holds nothing old, and starts by itself as before.

An outdated root block would use page ids again, and a second write of a page with the same version is ignored. Skipping ids at every open while a
loss is unacknowledged would depend on when the administrator acknowledges it. Each root block stores the set's loss count instead, and skips once.

## The disk table of a lost cluster record

The restoration predates moving groups. It took the stored table of a few random block servers, but surveyed those of the configuration file.
Wrong guess: that one removal after splits and moves would give wrong ids. That test passed on the old code. Three others failed:

| Scenario | Old result |
|---|---|
| Two initial disks removed | They counted as unreachable, so the record was never restored |
| Data-only disks added and removed | No group had moved, so no table was stored, and the disks came from the file |
| Two added disks of one group down | Restored without a survey of that group's logs |

| Option | Consequence |
|---|---|
| Rebuild the groups from the slots and terms of the replica states | They lack the ids of added disks, which the region table uses, and the state of a move |
| Store even the initial table | One rule less, but existing disks lack it, so the case remains |
| **Take the newest stored table, and use the replica states only to detect a lost one** | Refuses if every copy is lost |

The survey needs a majority of each group, and no longer all but `f` failure groups, because a log is confined to one group.

Wiping the record's replicas first stalled the new code too: the files listed only the initial servers, and none of those still had the table.
Tables are pulled and never pushed, so the files must list a server that has one.

## The repair

| Option | Consequence |
|---|---|
| Rewrite blocks with all managers stopped | A second writer of the format, with crash safety of its own |
| Repair while nodes are mounted | Link counts and leaks need a snapshot |
| **Join as the only node, and use the metanode's transactions** | An interruption is an ordinary recovery |

It checks again after each stage, and does not compute one plan for all. That costs up to six more scans of the metadata, but only one of the intact
data, and no stage has to predict another one's result.

## Results

`RandomDamageTest` takes about 0.3 s for each seed, on a busy machine.

| Version | Seeds | Failures |
|---|---|---|
| Only writes and truncations, and no node mounted during the damage | 700 | 0 |
| With renames, removals and mounted nodes | 300 | 5: the reservations above |
| After that fix | 3,000 | 4: three through a manager's log, and the read of a lost and a freed extent |
| After those fixes | 3,000 | 0 |

These runs precede the paged region table and the placement groups. The scenario lets the last writes reach every replica before it wipes disks,
so it does not cover a survivor that has missed one.
