# A write on full disks waited without a bound for moves through a slow disk

Simulator seeds 700832, and 336 with `--delays`, found it on `caab361`. Both have small disks, of which one takes 2 to 3 s for an operation.

A trace showed the same loop in both. The space manager refused each reservation with `awaits_widening`, because the mover was recovering space. The writer asked again every 250 ms, and each such
reply restarted its deadline. From second 28 to second 86 of seed 700832, node-0 got 466 refusals, while the mover finished one of six moves. On a mount, the call fails with EIO at its timeout, instead of ENOSPC.

A seed changes with the code, so it is no regression test. `simulate --lasting-slow-disk` injects this fault in every seed. With `--fill-metadata`, 18 of the 60 seeds from 9000 wait for 60 s on `caab361`.

The space ledger removed that reply, and gives each write one deadline for reclamation. With it, all 60 seeds pass. The cost is that such a write gets ENOSPC although moves could free space later.

Test: `simulation_with_full_disks_and_a_slow_disk`, with the first 12 of those seeds, of which 5 failed.
