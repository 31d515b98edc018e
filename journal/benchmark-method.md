# How the forecast benchmark measures

The headline number has to be comparable between file systems and between one machine and many, and a wrong
result must never look like a fast one.

## Barriers and time

- **Marker files on the file system under test** would add its latency to the result, and hang on one that is not
  coherent.
- **MPI** would be a run-time dependency of the only binary.
- **Timestamps from the ranks** need synchronized clocks across machines.
- **Chosen: a TCP coordinator** that times each phase with its own clock, from before it sends the first command
  until the last reply. The error is two message latencies, always against the file system. Local runs use the same
  path, so that the code for several machines is always exercised.

## Data

Generation is inside the timed phase, because 3 TB cannot be prepared in memory. Each 4 KiB block is one seeded table
XORed with a hash of the block index, which the compiler vectorizes without `-march=native`. On one core, with a
4.5 MB buffer, three runs gave 37.2, 35.9 and 27.7 GB/s for generation and 21.1, 22.4 and 22.6 GB/s for verification.
A cryptographic generator was not tried: the pattern only has to expose misplaced, stale and missing bytes.

## Straggler

A delay in every step would make the result a function of the step count. One rank instead starts 20 ms late. It then
writes into holes below the end of the file, which is the case of interest, and adds at most 20 ms.

## Order of the variants

In a fixed order, the default checkpoint reached 0.90 of a file per rank, 0.90 of aligned writes and 0.89 of a run without
the monitor. In random order on three idle clusters, with nine checkpoints each at `7d461c1`:

| Variant | MB/s, median (worst) |
|---|---|
| Default | 1,316 (1,159) |
| File per rank | 1,303 (1,268) |
| Aligned | 1,257 (1,182) |
| No monitor | 1,323 (1,227) |
| No progress log | 1,471 (1,201) |

The median write took 44 to 55 ms in all. So the misses were an artifact of the order, and the progress log itself costs
about 10%. The case `variants` now uses a random order.

At `6f252e7`, aligned writes gave 922, 893 and 1,071 MB/s against 1,119, 1,324 and 1,220 for the default. That loss is new,
and was not profiled.

## Time between compared runs

In the published rounds of `6f252e7`, the baseline ran about five minutes before the current version, and won three measures
in every run. The host delayed the virtual CPUs by 29 to 89 s in the half of a round with the current version, and by
7 to 38 s in the other half. To test for a regression, both ran three times on a second machine, within one minute and with the
same cases. The baseline came first each time.

| Measure | Ratio in the rounds | Baseline, back to back | Current, back to back | Ratio |
|---|---|---|---|---|
| One node writes, MB/s | 0.79 | 374, 412, 358 | 384, 459, 402 | 1.07 |
| One node reads, MB/s | 0.90 | 1,349, 1,452, 1,305 | 1,321, 1,553, 1,363 | 1.01 |
| 4 KiB sequential reads per second | 0.71 | 14,346, 15,593, 11,774 | 14,952, 15,400, 14,722 | 1.04 |
| 4 KiB random reads per second | 1.12 | 3,024, 3,120, 2,426 | 4,267, 4,237, 4,017 | 1.40 |
| 4 KiB sequential writes per second | 1.27 | 734, 901, 701 | 1,146, 1,317, 1,133 | 1.56 |
| 47,008-byte records, MB/s | 1.05 | 81, 86, 86 | 131, 136, 122 | 1.53 |

The losses did not recur. The host's load is the probable cause, but these clusters had also written no checkpoint before, so
a loss on a used cluster is not excluded.

## Wrong results

A failed system call ends the run. A wrong result does not: the run finishes, reports `verified: false` and exits
with 1, so that a file system that loses appends still gets a figure beside its errors.

## Suspected regressions

The published series had slow aligned checkpoints, a slow repeated checkpoint from 700 mounts, and a slow single writer. We
suspected false alarms of the stall detection. `7d461c1` and `1ff33fc` then alternated on one machine, three times. MB/s, median (worst):

| Case | `7d461c1` | `1ff33fc` |
|---|---|---|
| Misaligned, six checkpoints | 1,325 (1,241) | 1,359 (1,287) |
| Aligned, six checkpoints | 1,313 (1,163) | 1,328 (1,201) |
| One writer, on the used cluster | 501 (491) | 477 (443) |
| 700 mounts, first | 1,404 (1,287) | 1,312 (1,219) |
| 64 mounts | 1,318 (1,243) | 1,300 (1,256) |
| 700 mounts again | 1,182 (916) | 1,377 (1,266) |

No shard was cancelled at 16 nodes, and at most three on the 50 sampled of 700. The slow cases did not recur, except in a run of
the older version, so they are variation of the host. The single writer may have lost 5%.
