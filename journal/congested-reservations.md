# Small writes in a congested metadata area

## Problem

128 mounts x 24 ranks each wrote four records of 4 KiB to one file, and appended to a log (`bench/many_nodes.py open`). On disks of 4 GiB that took 48 CPU seconds and 2,591
[requests for credit](metadata-reservations.md). On disks of 512 MiB it took 152 CPU seconds and 73,809 requests, of which 32,371 were refused. 700 mounts on disks of 2 GiB have about as much log space for each node.

A trace of one block server's usage showed a feedback loop:

1. The first nodes took a surplus that they had computed from a usage without any reservation. The others were refused, and each refusal returned all credit of its node.
2. In a congested area every write was flushed at once, and credit was idle after 10 ms. So each call needed three requests.
3. Such a flush fills no row, so its data went inline to the metanode: 11,840 page writes instead of 1,717.
4. The copies of those pages were reserved by the metanode, and took half of the area. That left the calls even less.
5. The metanode got no surplus either, so each transaction first waited for a commit under the inode's lock, and opens queued behind it.

## Changes

Each row adds to the previous one. These are single runs of 64 x 24 ranks on disks of 256 MiB, with 6,144 writes. The machine had a load average of 80 to 180, so only counts and CPU time compare.

| Change | Requests | Refused | Flushes | Page writes | CPU s | Last open, s |
|---|---|---|---|---|---|---|
| Before | 26,102 | 6,281 | 3,707 | 7,734 | 48.5 | 1.6 |
| Replicas limit the surplus; a share for each account; a surplus for transactions; no flush below the share | 38,613 | 9,303 | 2,773 | 7,636 | 48.9 | 0.6 |
| A continuing writer flushes whole rows; calls count twice instead of three times | 10,529 | 573 | 1,291 | 1,949 | 23.3 | 0.5 |
| An account may fill its share with one request | 6,493 | 194 | 1,618 | 2,999 | 24.8 | 0.4 |
| No congestion (disks of 4 GiB) | 415 | 0 | 357 | 466 | 16.6 | |

The first change alone gained only for the opens. We had expected fair shares to suffice, but the metanode's page copies kept the free space below the level at which any surplus was granted.

At a load average of 600 the last variant was as bad as the original, because its timeouts expired. The rest was therefore tuned in the simulator (`CongestedWriteTest` with disks of 64 MiB, and 1,536 writes).

| Change | Requests | Refused | Page writes | Virtual s |
|---|---|---|---|---|
| As above, and a call that cannot fit by the known usage only polls | 3,039 | 511 | 1,078 | 6.1 |
| Not kept: shares of 0.7 and 1.3 times the size | 3,223; 3,571 | 627; 693 | 1,653; 1,232 | 6.2; 5.3 |
| Not kept: shares of the space that transactions and logs leave | 3,008 | 526 | 1,452 | 5.6 |
| Not kept: a flush pads its last row while the area is congested | 2,348 | 356 | 123 | 4.1 |
| Kept: the calls of a node wait for its request in progress, and a surplus may take half of the free space, not a sixteenth | 2,201 | 91 | 476 | 5.0 |
| The same on disks of 128 MiB; of 1 GiB | 778; 100 | 0; 0 | 199; 49 | 3.5; 2.6 |

Padding is one argument of `pack_runs`. It would store a write of 4 KiB in up to 16 KiB exactly when space is short, so it was not kept.

The last change first let 22 busy nodes double their credit up to their shares, which kept an almost empty area congested: 151 checkpoints instead of 7. That kind of surplus is now at most 128 KiB.

## Why a weight of two suffices

When a call is admitted, the live bytes plus twice the reservations of calls are within 47 units. Those calls then add at most their reservations to the write logs. So a transaction, which counts them once, always finds the 11 units up to its own level.
`simulate --fill-nodes 100` passes, and still fails without the guard `metadata_reservation`.

## Costs

- The replicas of an account can store different sums under one write count. Anti-entropy or the next write makes them equal.
- The first reader of a shared file that is being written slowly now waits for a flush within 2 s of a write, instead of 100 ms.
- Idle credit stays in a congested area for up to 1 s instead of 20 ms.

The first version also deferred the flush of a shared file with buffered writes, so a crash could lose 2 s of them instead of 100 ms. An independent, model-labelled trial found that. [The intent now has its own task](bugs/deferred-flush-deferred-intent-retirement.md).

## Not done

A congested area still costs about one request for each write. Released reservations could return to the credit without a request, for the part that a packed flush has not used. That needs each reservation split by its purpose.
With disks of 128 GiB, each of 700 nodes has over 60 times the log space of these runs, so only a nearly full area is congested.
