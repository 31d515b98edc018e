# Long runs of the fault tests up to `d6fd493`

All are on one machine, and all checkers are model-written. Each row names the last commit that it has run, and later commits have fixes that it has not seen.

| Method | Commit | Extent | Failures |
|---|---|---|---|
| Simulation | `0e7e575` | 20,000 seeds in all modes | Three [stalled for 60 s](bugs/open-simulator-stalls.md), and are known issues. None gave a wrong result. |
| Audit | `833abdb` | 3 runs of 90 s, with 36 faults and 159,550 calls | None. It tolerates the known issues. Shortly before `caab361`, [4 of 36 runs failed](fault-testing.md). |
| An independent recorder and checker | `f515fb9` | 22 histories, with 1,084 faults and 1,655,146 calls. No search gave up. | No lost or stale byte. Some calls exceeded their timeout, and it reported [known issues](../docs/known-issues.md): a divided io_uring write, and short counts after SIGKILL. |
| The same | `833abdb` | 2 histories, one with emulated power loss, with 162 faults and 114,236 calls | None. Separate tests of the preceding commits found more [known issues](../docs/known-issues.md). |
| The forecast cycle with 700 mounts | `833abdb` | 16.6 GB, with a killed metanode and a writer paused for 40 s | None. Every acknowledged byte and record verified, and `fsck` was clean. |

A history passes the simulator's linearizability search if that search reaches its limit. On `d6dd66b`, that left a part of 28 of 100,000 histories unchecked, and with short timeouts
[79 of 2,400](late-effects.md) on a later commit. It was not counted for the runs above. [The journal](simulation.md) counts each rare path.
The simulated network delays, resets and reorders across connections; duplicates arise there from retries.
