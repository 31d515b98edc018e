# Self-verifying sectors and row-by-row coding

## Problem

A disk may return a torn, stale, zeroed or misdirected sector, and a reader must notice from the extent alone. The
coding must not limit a single writer, whose disk does about 2 GB/s.

## Options for the checksums

These were not measured.

| Option | Consequence |
|---|---|
| A checksum of each extent in the block map | A subrange cannot be verified without reading the whole extent, and repair needs the files. |
| Checksums in separate sectors | Payloads stay aligned and need no copy, but a small read needs a second I/O. |
| A 16-byte trailer in each sector | 0.4% of the space and one copy in each direction. Any sector verifies alone. |

The trailer was chosen. Its copy is part of the pass that computes parity and checksums: one 4+2 row is 24 KiB, so
all three steps of a row work on cached data. A payload of 4,080 bytes makes a 1 MiB write 65 rows instead of 64.

## Throughput

`space_test --gtest_also_run_disabled_tests --gtest_filter='*Throughput*'`, one core of an AMD EPYC virtual machine,
ISA-L 2.30, 512 different pieces of 1 MiB, in GB/s of file data. The figures are three consecutive runs at a load
average of about 55 on 32 cores, which explains their spread.

| Operation | 4+2 | Three copies |
|---|---|---|
| Allocation and plain copy, for comparison | 22.5, 13.3, 25.6 | 23.2, 27.7, 22.1 |
| Encode | 5.0, 4.3, 7.3 | 3.3, 4.6, 3.2 |
| Verify and decode | 7.0, 6.3, 9.6 | 8.7, 10.6, 7.7 |
| Verify and decode without the first two shards | 5.3, 5.4, 6.9 | 8.5, 10.2, 7.3 |

At a load average of 129, the worst run encoded 4+2 at 0.46 GB/s and copied at 2.1 GB/s.

Reed-Solomon was faster to encode than three copies in two of the three runs: it writes and checksums 1.5 bytes per
byte instead of 3. A 1 MiB piece takes about 0.2 ms, against 0.8 ms for its 1.5 MiB on the disk. A synchronous 1 MiB
write adds the two; larger writes overlap them, since their pieces are encoded concurrently.
