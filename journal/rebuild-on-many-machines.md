# The rebuild on separate machines

## Problem

The [data mover](data-mover.md) had been measured only on one machine, where all servers share the cores. There it did not matter which servers
did the work, and no link could saturate. On one-core virtual machines, with links of about 90 MB/s, it missed both targets.

## The throttle halved the checkpoint

On 12 machines, a checkpoint fell from 295 to 149 MB/s while a rebuild ran at 87 MB/s. The limit was `max(F / 8, P - 4F)` for each 200 ms, with one
interval in 32 unlimited. We found three faults by reading, and did not measure them separately:

- The unlimited interval admitted every waiting request at once. The burst filled the link, and was then taken for the peak `P`.
- `P` is what a server delivers alone. Beside a writer on the same core, `F` is far below it although the machine is saturated. So `P - 4F` was large, and
  grew as the checkpoint slowed.
- Each server lifted its limit at another time. A step needs four servers, so that measured nothing.

| Option | Verdict |
|---|---|
| The leader adjusts the steps in flight from the cluster's foreground rate | Not built. It needs a rate report from each server, and a control loop with a delay of seconds. |
| The leader marks some steps as unlimited | Not built. It synchronizes the measurement, but needs a flag in three messages. |
| Even spacing, a peak that must last 2 s, a weight of 8, and a measurement by the wall clock | Chosen. Skewed clocks only make the peak too low. |

The floor of `P / 16` keeps a moderate load from starving the rebuild. A measurement of 2 s failed the simulator's test, because a request that was already
spaced delayed its start. It has 3 s.

On 12 machines, seven checkpoints that overlapped the rebuild then had 199 to 271 MB/s, against 245 to 290 without it.

## Only ten machines rebuilt

Reading the placement showed one fault before any run: the target of a move did not count as load, so all shards went to the disk with the most free
sectors. With that fixed, and with sources and executors chosen by their transfers in flight, 96 machines gave 259 MB/s. On 12 machines those changes
gained nothing (135 before, 129 after), and the version before them was not run on 96.

The traffic of each machine showed why: the median was 0, and the maximum 230 MB/s. Placement takes the six best scores, and changes all six alike. So they stay
neighbours in the ranking, and are chosen together again. A disk had few partners, and only those could read for it.

| Option | Verdict |
|---|---|
| Any server may execute a step | Rejected. The few sources still send every byte. |
| Random disks, weighted by free space | Rejected. A checkpoint runs at the rate of its busiest server, and exact balance would be lost. |
| Raise each score by a pseudo-random fraction of up to 1/32 | Chosen: 916 MB/s. The imbalance stays below the rebalancer's 5 points. |

The median machine then sent 47 to 67 MB/s with its core 82 to 90% busy. More partners also mean that more triples of disks share a stripe. That raises the
chance that three simultaneous failures lose something, and shortens the time in which they must coincide.

The dispatcher no longer waits for a free executor. Each finished step had woken every waiting one, which is quadratic in the disk count.

## Wrong guesses

- We expected a slow server to be chosen less often, since its transfers last longer. A test refuted that: a step lasts as long as its slowest
  source, and all its servers are charged for that time.
- The benchmark first wrote several short checkpoints. The whole rebuild then seemed to fit into one of them, at 188 MB/s and no cost. But the pauses between
  checkpoints were as long as an idle rebuild. It now compares the seconds of one long checkpoint.
- After one run of each version, the slower checkpoint seemed to come from the appends, with a median of 71 ms against 22. The next two runs of `d6dd66b` had 56
  and 66 ms. The writes differ in every run. `O_WRONLY` removes about half of that difference, but hardly raises the rate. Four sampled cores were 38 to 72% idle.
  [Later runs with a fixed metanode](checkpoint-on-many-machines.md) showed that `O_WRONLY` does restore the rate.

## Runs

In MB/s, in the order of the runs, which alternated on the same machines. The binary called `5dd2b6a` was built before that commit was rebased, and
lacks a few unrelated changes.

| | `d6dd66b` | `5dd2b6a` |
|---|---|---|
| Mean link | 94, 91, 91 | 91, 90, 89 |
| Write of the stored file (48 GiB; 150 GiB) | 2,161, 1,949, 1,675 | 1,258, 1,635, 1,567 |
| Its read | 3,883, 3,388, 3,177 | 3,159, 3,567, 3,501 |
| Idle rebuild | 15.5, 15.1, 11.2 | 931, 1,089, 781 |
| Rebuild under a checkpoint | | 54, 68, 53 |
| The checkpoint without; with it | | 1,204, 1,595, 1,475; 1,109, 1,477, 1,396 |

The checkpoints had 72, 90 and 110 GiB. Their rates count only the first 80%, while all ranks write, and the seconds without a rebuild are mostly those before it.

## Not done

- Under a checkpoint the rebuild runs near the floor of the throttle, and uses less than half of the permitted 20%. A higher floor was not tried.
- The leader sends one step for each 4 MiB. Disks of 2 GB/s would need 100 steps a second for each server, which was not measured.
