# The baseline

The tag `baseline` is commit `6a4cbf77ec8d880eb9bb2637a8b7adc25783637d`, the first that runs the whole forecast cycle.
It builds from a clean checkout with `scripts/build`. To measure it, give its executable as the `binary` of a
system in a plan (`bench/README.md`).

The machine is that of [the earlier measurements](earlier-measurements.md): 16 nodes, 6 block servers. Run 1 preceded all tuning, on another
virtual machine of the same type. Runs 2 and 3 alternated with commit `72a5ed9`.

| Measure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| First checkpoint of a cluster, MB/s | 1,077 | 1,032 | 1,030 |
| Second checkpoint, MB/s | | 1,115 | 1,088 |
| 47,008-byte records, MB/s | 111 | 108 | 88 |
| Terrain, server caches warm, MB/s | 7,344 | 7,064 | 5,047 |
| One node writes, MB/s | 449 | 433 | 378 |
| One node reads, MB/s | 1,642 | 1,607 | 1,446 |
| Appends per second | 6,008 | 5,849 | 5,620 |
| Creates per second, one node | 669 | 663 | 461 |
| 4 KiB sequential writes per second | 875 | 940 | 849 |
| Locked updates per second, one node | 727 | 700 | 635 |

Without the progress log, run 1 wrote its checkpoint at 1,293 MB/s, or 95% of the disk's 2,059 MB/s divided by the
coding overhead. So large writes had little headroom, and tuning went to small ones (`small-write-cost.md`).

## What went wrong in measuring

- The first checkpoint of a cluster is slower than later ones, so the first comparison of variants was biased
  against whichever ran first. The suite now times it separately.
- MooseFS fails a concurrent `open(O_CREAT)` with EEXIST. The benchmarks now warn and retry once.
- With a polling monitor, CephFS wrote 9 MB/s in a trial on a loaded machine, and no run of it finished in time.
  Two interrupted runs left their disk files behind, which filled the disk and cost GyreFS its third run.
