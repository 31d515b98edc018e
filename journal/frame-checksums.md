# Checksums of RPC frames

## Problem

Frames relied on TCP's 16-bit checksum. A preloaded `sendmsg` that flipped one bit turned an appended `value=1000` into
`value=9000`. The metanode stored it with a valid disk checksum, and fsck was clean. A flipped bit in a shard was stored
too, and silently cost that row one of its parity sectors. A flipped bit in a size made the receiver allocate up to 64 MiB,
and take the following frames as its contents.

The budget was about 1% of the forecast cycle.

## Options for the payloads

ISA-L 2.30 on one core of an AMD EPYC computes CRC32C, CRC-32 and CRC-64 at the same rate: 42 GB/s in the cache, 12 GB/s from
memory, and 14 ns for 64 bytes. So headers cost nothing measurable, and only shard payloads matter.

One binary with a switch ran three variants in rotating order, five times each: 8 nodes, 6 block servers on tmpfs, 4+2, a
2 GiB checkpoint and 1 GB of terrain reads. The load average was 35 to 76 on 32 cores. The table has ISA-L's share of the
daemons' `perf` samples, which includes parity and sector checksums, as median (range) in percent.

| Variant | Checkpoint | Terrain | Read-back |
|---|---|---|---|
| No frame checksums | 2.3 (2.2-2.6) | 4.5 (4.1-5.1) | 2.8 (1.9-3.1) |
| **Each byte once** | **3.7 (3.5-4.2)** | **4.9 (3.1-5.1)** | **3.1 (2.0-3.5)** |
| A CRC-64 of every payload, on both sides | 6.3 (5.6-6.7) | 8.3 (6.9-9.0) | 5.1 (4.9-5.8) |

The chosen variant costs 1.4% of a checkpoint's CPU time, and reads do no additional work on payloads. The simple one costs
4.0% and 2.3% to 3.8%. Total CPU time could not separate the variants on this machine: the checkpoint took 11.3 (11.3-12.0),
11.9 (11.4-14.8) and 11.8 (11.2-12.1) s. Throughput was not compared.

- **Writes.** The sender has just computed each sector's CRC32C, so it only sends the seed. The receiving connection verifies
  the sectors after each `readv`, while they are in the cache. That one pass is the floor for a server that must not
  acknowledge a corrupt sector. Verifying in the request handler would need another hop to a worker, and was not measured.
- **Reads.** The reader verifies checksum and identity anyway. A checksum at the server would be the only pass over the bytes
  of a zero-copy send. So the reply to a first attempt has none.
- **Damage or transit?** Without that checksum, an invalid sector may be either. Every read that decides something (a retry,
  repair, scrub, fsck, a copy) therefore has the full checksum, and a first attempt no longer counts toward `EIO`. A reader
  reads an invalid shard again before it reports it. It cannot tell corruption in transit from a repair between its two
  reads, so `transient_sector_errors` is a counter of its own. If a corrupt first attempt leaves too few sectors, as with
  `fault_tolerance = 0`, only the retry is counted.

## A wrong guess

The first idea for writes was one CRC32C of the payload, which the sender derives from the sectors' CRCs at no cost. But the
CRC32C of a block that ends with its own CRC32C is a constant. Every sequence of valid sectors would have had the same
checksum, so exchanged or repeated sectors would have passed. The frame checksum is therefore a CRC-64, and covers the
sectors' CRCs.

## Sizes, and the start of a stream

- A checksum at the end of a frame cannot protect its sizes, because the receiver needs them to find it. The descriptor has
  its own, seeded with the frame's index. A missing frame would otherwise leave its call waiting for ever, while pings
  are answered.
- The handshake is covered by a keyed hash, but a flipped bit there appeared as `different cluster keys`, on which a mount
  exits. It has the same descriptors.
- The preambles of the two lanes differed in one bit, and now differ in eight.
- A second framing for the first frames would have let a peer of version 2 parse a refusal. It would have stayed for ever,
  so it was rejected. A server logs that the client may have version 2, and a client sees a broken handshake.
- Skipping a corrupt frame was rejected, because the receiver does not know whose call it was. Closing the connection uses the
  retries that exist.

## Not covered

Bits that change in a process's memory between two connections, as in a relay, or between a receive and the disk checksum
of metadata.

No checksum can close that. The bytes of a write are in the daemon's memory before their first checksum, and a metanode changes decoded records in its memory, so a flip there gets a valid one.
A checksum from the sender to the metanode would cover only the time of an append in a relay. It was not built.

## Tests

The simulated network flips a bit of the real encoding, and lets the real decoder decide. The system test first sent only
127.0.0.1 through its proxy, and its random test passed although the block servers, on another loopback address, saw no
fault. The cases that require their one flip to have happened exposed that.
