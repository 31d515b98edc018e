# Where B+tree pages and the allocation state live

## Problem

The starting design kept B+tree pages in immutable extents, and the allocation state in region headers under region
tokens. Writing out who waits for whom showed three cycles that each needed a rule of its own:

- A checkpoint allocates pages, so giving up a metanode token could need a region token, and log space for the allocation.
- A region header holds live counts. With byte-granular frees it outgrows a block, and a B+tree for it needs pages.
- A free is "subtract n bytes", which is not idempotent, so it needs a sequence number per sender in each region header.

These options were compared by reasoning before any code existed. There are no measurements of the rejected ones.

## Options

| Option | For | Against |
|---|---|---|
| Pages in extents, region tokens (starting design) | Pages cost `f + 1` copies | The three cycles; a reserve inside the data area; replay in two object kinds |
| Pages as versioned blocks; each region a versioned block written by the leader | No log for the region table | A reservation that reached only a minority can surface after two failovers and claim sectors that were given out again. Rewriting every region at each failover does not cure it, because the successor never sees the key. |
| Pages as versioned blocks; the region table one logged object on the leader | A checkpoint waits for block servers only. One replay routine. A sealed log has no ghosts. | Pages cost `2f + 1` copies; a fixed metadata area; one process hands out all space |

## Choice

The third. Block servers store versioned blocks as variable-size values in a log, so nothing has to be allocated for them.

The second step mattered more than expected: **a region is one reservation, and its number is never reused.** Then an
extent is a permanent name. Frees become set subtraction and can be repeated freely, the write id in each sector is just
(region, row), the data cache needs no invalidation, and a reader can drop its token before it reads the data.

A central region table sees one request per reservation. At 40 GB/s and 32 MiB per region that is 1,250 per second.

## Wrong guesses

- Replay was to "rewrite each object that the log names". That races with a live metanode that has received the object
  since, and resurrects an inode that a later metanode has deleted. A marker in the log at each handoff fixes both.
- Replaying an append that was logged but not applied needs the token at the end of the file, which another dead node may
  hold until a later step. Such an append never returned, so replay cancels it.
