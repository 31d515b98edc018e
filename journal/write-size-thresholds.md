# Log, copies or erasure coding, by write size

## Problem

A logged payload needs one round trip, and is written five times and then again as an extent. Three copies need
three shard writes and 3 times the bytes. 4 + 2 coding needs six and 1.5 times.

## Options

`bench/plans/trade-offs.toml`: 16 nodes, MB/s, median (worst) of three alternating runs.

| Record size | In the log | Three copies | 4 + 2 |
|---|---|---|---|
| 4,000 | **21** (20) | | 10 (9) |
| 16,000 | **66** (63) | | 43 (36) |
| 47,008 | 135 (131) | **142** (127) | 119 (114) |
| 128,000 | 169 (160) | 244 (215) | **251** (216) |
| 1,000,000 | | 426 (405) | **659** (656) |

## Choice

The log up to 16 KiB, and erasure coding above. Both alternatives gain 13-19% at 47,008 bytes and nothing at
128,000. Copies would double the space of such files for good, and each node would need two kinds of regions.
A higher `logged_payload_limit` puts the payloads of all nodes into the metadata areas, which are an eighth of each
disk; that was not measured beyond 16 nodes. A small cluster with records of 16 to 64 KiB can set it to `"64KiB"`.
