# All nodes read one file

## Problem

16 nodes that each read the same 512 MiB file reached 7.5 GB/s together, 1.5 times CephFS. The target is 3 times. Clients
and servers share 32 cores, which were 83% busy, so the cost for each byte is the limit.

## Profile

Shares of the CPU time of GyreFS and the benchmark, with the server caches warm:

| Stage | Share |
|---|---|
| Block server's `sendmsg`: page allocation, a copy, and the loopback delivery | 22% |
| Reply to the kernel: pinning the reader's pages, and a copy | 17% |
| Checksums, and the copy from sectors to file order | 14% |
| The benchmark's `read` and comparison | 11% |
| Node's `readv` | 10% |
| Event loops, wakeups and the rest | 26% |

## Options

MB/s on an idle machine: median (worst) of three new clusters, each the median of three passes. The variants ran in
random order.

| Variant | Rate | Kept |
|---|---|---|
| Unchanged | 7,638 (7,379) | |
| Reno instead of BBR | 7,392 (7,338) | No |
| Huge pages for all buffers | 7,681 (7,123) | No |
| Cache entries sent with `vmsplice` and `splice` | 9,208 (8,953) | Yes |
| All three | 8,860 (8,760) | No |

A second series added one change each to the zero-copy send:

| Variant | Rate |
|---|---|
| Zero-copy send alone | 9,305 (8,897) |
| Requests of 4 MiB instead of 1 MiB | 9,074 (8,884) |
| `SO_RCVLOWAT` set to the rest of the payload | 9,131 (9,059) |
| Non-temporal stores for the decoded bytes | 9,356 (9,350) |
| Two workers instead of four | 9,548 (9,440) |
| A 16 MiB data cache, to stay in the CPU cache | 8,357 (8,261) |

None of these gains more than the runs vary.

## Making the send safe

A socket keeps the pages of a spliced buffer until the peer has read them, and nothing reports when that is. On loopback
even the acknowledgement comes earlier.

| Option | Verdict |
|---|---|
| Rely on the sector checksums | Safe for readers, but a node could receive another request's bytes and report a corruption |
| `MSG_ZEROCOPY`, which reports completion | Not built: loopback copies such pages after all, so no gain could be measured |
| The cache in a `memfd`, with `sendfile` | Not built: every cold read would pay for new pages |
| Unmap the pages when the buffer is freed | Chosen, for entries that are read four times. A checkpoint's read-back never pays for it. |

The unit test fails without the unmapping.

## Wrong guess

On a machine that was also compiling, no single change gained anything, but Reno, huge pages and splicing together gave
15.5 against 11.6 GB/s. The idle machine contradicted both halves of that.

## What remains

Three copies and a checksum are 37% of the busy time, the benchmark's comparison 6%, and wakeups and interrupts about
17%. The copy to file order could go if a shard held more than 4 KiB of consecutive bytes, for at most 8%. Three times CephFS
needs 40% less for each byte.
