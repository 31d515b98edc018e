# Which ranges to grant and to revoke

## Problem

Wide grants save a lone user all requests, but interleaved unaligned writers take them from each other on every
write, and each revoke forces a flush. Exact grants avoid that, but leave one range for each write, which a later
reader must revoke.

## Writers

Both policies are in `src/token/grant_policy.cc`, selected by `Config::token_policy`. In the simulator
(`GrantPolicyTest`), 16 writers each write 50 unaligned regions of 1-8 MiB:

| Policy | Revokes for 800 writes |
|---|---|
| `kClassic`: 1 MiB blocks, always widened | 834 |
| `kAdaptive`: exact while contended | 1 |

The one revoke takes back the first writer's whole file. The client splits it around its pins, so the requester
does not wait for an unrelated write. The price is one request for each write.

On 16 real mounts, in MB/s, median (worst) of three alternating runs. The classic runs wrote half as much data.

| Policy | 1 MB records | 47,008 bytes | 4,000 bytes |
|---|---|---|---|
| `kClassic` | 620 (616) | 81 (79) | 1.4 (1.3) |
| Its revokes per write, and per second | 1.09, 675 | 0.91, 1,560 | 0.70, 265 |
| Exact, requested after the payload write | | 110 (105) | |
| Exact, requested during the payload write (default) | 659 (656) | 119 (114) | 21 (20) |
| Its revokes per write, first step included | 0.015 | 0.003 | 0.015 |
| Exact, and the next range prefetched by its stride | | | 21 (20) |

The storm costs large writes only 6%, because no token is pinned while a payload is written. Logged payloads
collapse 15-fold. Prefetch by stride gains nothing: a token request is short beside a log commit. Commit `996d1f8`
has both prefetch variants, and `1763c52` removes them.

The first definition of quiet was 5 s without a conflict. That is wrong for this workload: exact grants prevent
conflicts, so the file would turn quiet in mid-checkpoint. A request from a different node than the previous one
now also extends the period. After a compute phase of more than 5 s, a step again costs one wide grant and its
revoke.

## Readers of a finished file

An idle writer should give up all of its ranges at once. The server could call a holder idle when it has sent no
request lately, but a holder that uses cached tokens sends none either: an appender's metanode would lose the end
of the file to a tailing reader again and again. So the holder decides, from its own pins: idle is 1 s, or three
revokes, without a use. The count covers a read-back that starts at once.

| Reading the 800 regions in 1 MiB requests | Revokes |
|---|---|
| Immediately after the last write | 48 (three for each writer) |
| 6 s later | 16 (one for each writer) |

Read grants are exact for 5 s after a write request on a contended file, in both directions, because a gap below
the reader may belong to a straggler. An immediate read-back therefore sends one request for each read during
those 5 s.
