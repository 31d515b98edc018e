# Large reads on many small machines

## Problem

On 96 one-core machines, `8f8e13f` read the terrain at 0.60 of a probe that moves the same bytes without a file system, with a
p99 of 840 ms, and read the checkpoint back at 0.70. The causes, from a prototype and from the code:

- Both caches grew with every byte of a scan, and each new page is a page fault.
- A load was 1 MiB whatever the stripe, which is 64 KiB for each request at 16 data shards.
- Each read waited for the slowest of its data shards, and a saturated node hedged without limit.
- For 5 s after a shared write, read grants were exact. Read-ahead used only cached mappings, so it did not start.

The design is in [reads](../docs/internals/reads.md).

## Method

One binary had a temporary switch for each change, and dropped both data caches between passes, so the variants ran on the same
files. Connections stayed open after the first pass. Rates are MB/s for each machine until the slowest has finished, with every
byte verified. Traffic passes through a tunnel on each machine's one core, and processors differ by up to a factor of 2.
**Each variant ran once in each series**, between repeated passes of the unchanged one, so a difference under 8% is noise.

## What each change gains

| Terrain, each rank its share | 4+2, 300 MiB | p99, ms | 16+3, 200 MiB | p99, ms |
|---|---|---|---|---|
| Probe, four reads in flight | 59.6 | | 53.5 | |
| All changes, first pass after the write | 44.0 | 445 | 37.6 | 304 |
| All changes, later passes | 50.8, 55.6 | 378, 355 | 48.2, 47.6 | 217, 218 |
| Without streaming past the caches | 41.9 | 496 | | |
| Without the choice of the fastest shards | 47.7 | 306 | 44.1 | 250 |
| Loads of 1 MiB | 54.1 | 363 | 44.8 | 225 |
| Hedging without a budget; no hedging | 54.5; 55.9 | 355; 348 | | |
| Without layouts fetched ahead | | | 47.0 | 252 |
| A window of 4 MiB | 53.4 | 171 | | |
| A window of 8 MiB | | | 47.1 | 325 |
| A window of 32 MiB | 54.1 | 382 | | |
| Without `SO_RCVLOWAT` | 53.5 | 363 | 51.5 | 220 |
| Also with workers and spinning: first pass; second | | | 39.8; 46.5 | 338; 220 |

The first series had a window of 250 ms of the reader's rate and at least 8 MiB, and fetched no layouts ahead. The second had
60 ms and at least 4 MiB.

**Streaming** saved 0.7 of a machine's 4.2 CPU seconds. The prototype gave streamed entries a fixed 8 MiB, with which a file that is
scanned repeatedly is never cached, and two ranks that are 9 MiB apart each load everything. So the cache remembers what it has
evicted, and adapts.

**The window** was a wrong guess: the prototype's 12 MiB suggested that throughput needs depth. In a saturated cluster, one read
ahead gives the same rate, and more only makes replies arrive in bursts: the median fell from 67 to 20 ms while the p99 doubled.
The window follows the reader's rate, so a fast network still gets 32 MiB.

**The hedge budget** shows no gain here. With the short window, a node hedges less than once in a later pass, and the budget refused
nothing. It stays as a bound: in the simulator, with all six disks late at once, 48 MiB of reads fetch under 56 MiB, where both parity shards of
every read would be 72.

**Layouts ahead** are within the noise at 96 machines. They stay because the leader otherwise gets up to one request for each 4 MiB that
any node reads, which is 5,000 a second at 21 GB/s. That case was not measured.

## Reads right after a write

| Option | Verdict |
|---|---|
| Read-ahead acquires tokens | Not built: it would revoke writers for bytes that may never be read |
| Widen a read grant whenever no write token is held | Not built: a reader that tails one writer would then cost it a revoke for each write |
| Widen once the last writer has released without a revoke | Chosen. The first pass made 5 token requests for 75 reads. |
| Read ahead from committed mappings, without a token | Chosen for the remaining cases, such as writers that still have the file open |

When all ranks read the same 320 MiB, its writers had one range each, which a close does not release. The first pass then made
54 token requests for 80 reads, and reached 43.7. A second pass, with wide grants and a window of 16 MiB, reached 54.8. The two causes were not
separated, so a shared file may prefer a longer window.

## The read-back

A rank reads another rank's regions, whose sizes and distances are random, so no stride predicts them. They are adjacent in the
writer's regions, however. Commit `9be5b67` read those rows ahead without a mapping. That is exact, because a row is written once and a load was
cached only if every sector was valid. It lost in every run, and a later commit removes it.

| | 4+2, 300 MiB | MiB fetched | 16+3, 200 MiB | MiB fetched |
|---|---|---|---|---|
| Probe, one read in flight | 52.1 | | 51.3 | |
| No read-ahead | 53.4 | 303 | 49.1 (first pass), 50.9 | 205 |
| Rows read ahead | 39.7 (first pass), 40.7 | 376 | 46.4, 49.5 | 211 |

With 4+2, a writer rotates over many regions, and the reader fetched the unwritten end of each. The second series followed only one region
at a time. Its loads still did not match the pieces of the writes, and were half as many again.

Read-ahead by a constant stride stays. It reads only what mappings name, and serves a restart on another decomposition. It was
tested in the simulator only. Asking the metanode for a writer's next mapping was not built: it would scan one entry for each rank
to find one.

## CPU cost

A profile of one machine during the terrain read with 4+2, as shares of its busy time:

| | Share |
|---|---|
| The tunnel, and kernel workers | 57% |
| Block server | 15% |
| Node: event loop; workers | 9%; 9% |
| Benchmark | 3% |

The largest symbols of the daemons were the copy into the socket (2.6%), the sector checksums (1.7%), the copy to the reader (1.6%) and the
copy from the socket (1.3%). Reconstruction took 0.2%. The checkpoint's profile was as flat. So nothing large remained to remove.

`SO_RCVLOWAT` (commit `c0d011b`) gained nothing, and is removed again. Its first version also hung a connection: a reader that had paused on a
full queue waited later with the mark of an earlier frame. Running bulk I/O on the event loop with one core, without spinning, changed a
machine's CPU time from 4.3 to 4.2 s for the write, and from 2.6 to 2.5 s for the read. That is within the noise. It stays because a spin on
one core can only delay the thread that it waits for. In the prototype, `RWF_DSYNC`, huge pages and other congestion controls gave no clear gain.

## A read that starved

A read of more than 32 MiB of mappings looked for all of them in the cache at once, and each small read of another thread trimmed that cache, so
it failed at its timeout. It now collects its mappings as they arrive. Its pin keeps them valid.

## What remains

The first pass reaches 0.70 to 0.74 of the probe, and later ones 0.85 to 0.93. The difference is 1.0 to 1.5 s, and 0.5 CPU seconds. With
16+3, a node opens 52 connections in that pass, whereas the probe connects before its clock starts. How much of the difference that explains was not measured.
