# Leases on a clock that NTP does not slew

## The problem

The leases allowed a difference of 1/16 between clock rates, and ran on `CLOCK_BOOTTIME`. chrony corrects an offset by changing the rate of
that clock by up to 1/12, by default. A block server whose clock ran 1/12 slow, simulated with a preloaded library, had up to 90 ms of lease left
when the leader reported a fence as complete.

## Options

Only the last one was built. The other numbers are computed for the default lease of 4 s.

| Option | Expulsion after | Verdict |
|---|---|---|
| Document `maxslewrate 25000` | 4.25 s | The default configuration stays unsafe. |
| A margin of 1/11 | 4.36 s | Covers one slewing clock. After a correction of the time source, two machines can slew in opposite directions. |
| A margin of 1/5, above (13/12) / (11/12) = 1.18 | 4.8 s | Every failover takes 0.55 s longer. An election would take 2.72 s, and a node keeps its caches for only 2.5 s of it. |
| `CLOCK_MONOTONIC_RAW` as one more reference of `PauseDetector` | 4.25 s | Corrects a slow holder, but not a fast grantor. The detector also discards differences below 10 ms. |
| `CLOCK_MONOTONIC_RAW` alone | 4.25 s | It omits suspends, so a resumed holder would keep its lease. |
| **`CLOCK_MONOTONIC_RAW` + (`CLOCK_BOOTTIME` - `CLOCK_MONOTONIC`)** | 4.25 s | Chosen. The difference is the suspended time, in which the slew cancels. |

## Consequences

- The two clocks of the difference cannot be read at one instant. `CLOCK_BOOTTIME` is read first, so a sample is never too large, and the clock
  keeps the largest one. That makes it monotonic, and equal in a daemon and its supervisor.
- `PauseDetector` would have taken a wall clock that gains 1/12 for a series of pauses, so its reference has the slew removed too.
- The kernel has no timer on the raw clock. The supervisor's timer expires after 7/8 of the remaining lease, and the supervisor then waits for the rest.
  It does not set the shared timer itself, because that could overwrite an earlier time from the daemon.
- The grant time of a lock is compared with start times from `/proc`, so it stays on `CLOCK_BOOTTIME`.
- A reading takes three calls of `clock_gettime` in place of one. The effect on throughput was not measured.
- `UnslewedClockTest` simulates the kernel's four clocks. `RandomFaultSlewTest` runs the membership protocol at the rates that `UnslewedClock` gives under
  opposite slews. A system test slews a leader and the block servers in opposite directions, with a lease of 20 s; `d6fd493` had 0.66 s of lease left
  after the fence, and 5 of the 20 simulator seeds fail on the slewed clock. The fix is `94dc6dc0`.
