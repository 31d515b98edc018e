# The first opens and the first connections of a job

## Problem

On [700 machines](where-the-time-goes.md), the first 4 s of the checkpoint wrote almost nothing, and the `open` of the terrain took 0.74 s on every machine. All nodes send the same requests to one metanode.
Its tunnel needs about 80 microseconds for each packet, so each request that every node sends costs the job 0.11 to 0.15 s, and each connection several times that. We found no lock that orders the opens.

## Profile

A temporary trace recorded each FUSE request, token wait and call in the shaped network, with 21 machines, 4 ranks and a round trip of 40 ms. This is a node that loses both races for the names, in serial round trips:

| | Before | After |
|---|---|---|
| The lookup of the absent name | 1 for each file | The same |
| The metanode's clock, for the request lease | 1 | 0: the lookup's reply has it. |
| The creation, which fails with EEXIST | 1, and the wait for the winner | The same |
| The entry, and the metanode of its file | 2 | 0: the failure has both. |
| The query for the permission check; the writer and open tokens | 2 | 1: they overlap, and the attribute token is in the same message. |
| The registration as a watcher, for `O_RDWR` | 1 | The same |
| A read token on the whole file and the attribute token, for a cache | 2 | 0 |
| The size, or for `O_WRONLY` the permissions | 1 | 1, which for `O_WRONLY` is the fetch that the first write needs anyway |
| The GETATTR that follows the CREATE | 1 or 2, in some traces as an exact query | 0: it reuses the attributes. |

`FirstOpenTest` bounds the CREATE at 4 round trips for `O_RDWR`, and at 3 for `O_WRONLY`. The read token was also harmful: the first write had to revoke it from every node.

The readers of the terrain had two needless requests. Each rank asked for the optional read token by itself, so the later ones waited for a second batch, and then sent their own query. They now share one request.
A reply with the committed times did not say that its size was announced, so the node sent a report. The reply now has the announced size, under the guard `queried_announced_size`.

## Connections

Packets from the SYN to the first reply, captured on loopback for the three connections of `gyrefs status`. All three had the same count.

| Version | Packets | Round trips |
|---|---|---|
| `0cf21e9c` | 13 | 4 |
| **The preamble with `MSG_MORE`, and `TCP_QUICKACK` off at both ends** | 8 | 4 |
| Also the first requests behind the client's proof | 6 | 3 |

In a socket-level model, the preamble saved 2 packets, the client's option 2 and the listener's 1. `TCP_DEFER_ACCEPT` saved none, and neither did the option on the accepted socket, which is too late.
Each `setsockopt` of `TCP_NODELAY` sends what `MSG_MORE` has held, so that option is now set before the connection.

**The early requests are not merged.** They are in `patches/early-requests.patch`, which applies to `158fd10f`. The hello carries a keyed hash, for which the server adds a proof to its challenge. So the client still sends no request to
an unproved server, and the server gives no proof to a stranger. Only requests within the handshake's frame limit go early. The server keeps the session from the hello on, because a delayed request could otherwise start after a later
connection has drained and ended. Its own tests pass, but it changes the timing of every simulated connection:

- `CorruptFramesFailCallsAtOnceAndReachNoHandler` counted 243 corrupt frames for 240 failed calls, probably because a request now crosses the acceptance. The patch rewrites that check, which has not been run.
- `SpaceLedgerTest.NodeWithoutOneDiskWaitsOnlyOnceForItsSpace` and `DiskStampTest.DiskTableOfImagesDoesNotOutliveThem` failed. We did not find out whether they only depend on their seed.

## Results

The shaped network with 21 machines, 4 ranks and a round trip of 24 ms. The versions alternated on a host with a load average of 50 to 150. The new one also had the new order of prefetched writes.
**The changes of the opens were not timed one by one.** The network charges nothing for a packet, so it cannot show their gain at a busy metanode, or that of the connections.

| Seconds, for the median machine | `0cf21e9c` | New |
|---|---|---|
| Both opens of the checkpoint | 0.96, 0.82, 0.97 | 0.79, 0.73, 0.80 |
| The open of the terrain | 0.35, 0.37, 0.45 | 0.28, 0.42, 0.26 |
| The whole terrain read, of 16 MiB | 1.24, 1.21, 1.34 | 1.19, 1.35, 1.27 |

The terrain read shows no gain here. Neither separate machines nor 700 simulated nodes were measured for this entry.
In 150 seeds with `--spool`, 1,070 creations returned an existing inode. Those and 150 more with `--delays --timeouts` had no violation.

## What remains

| Obstacle | Measurement or idea |
|---|---|
| The winner's creation | All others wait for it: 4 to 10 round trips, for the retention, the metadata reservation, the revoke of the directory's attribute token from all nodes, and the commit. Cold connections cause the higher figure. |
| The lookups of a node's other ranks | About 3 serial round trips for each file under the kernel's directory lock, until the directory has been unchanged for 200 ms. The file's attribute token could cover the name. |
| The first write | The metadata reservation (1 to 4 round trips), the region (3) and the connections for the shards follow each other. They could start at the open, but each small writer would then pay for them. |
| The registration and the size | One reply could carry both. An announcement can overtake it before the kernel's reader is recorded, so it needs a check. |
| Opens of up to 10.7 s with 128 ranks | In the records of 253 machines, the median machine's last open ended after 5.7 s in the first run, and after 1.8 and 1.7 s in the next two. 21 x 64 ranks did not reproduce it: the slowest open took 1.1 s. Its cause is unknown. |
| Connections in advance, deeper read-ahead and more hedges | Not built. The machines [were saturated](cold-terrain-read.md#problem) during the read, so only less work helps. |

## Wrong guess

We expected the removed round trips to shorten the opens by at least a third, since the first write followed after 36 of them. They gained a sixth. In a trace with most of the changes, the two creations were half of the time.
