# Small reads

## Problem

Random 4 KiB reads were the only small operation on which GlusterFS, the one coherent peer, was faster. Every sector read used
the bulk lane, whose sockets belong to worker threads. A 4 KiB call took 160 to 330 us there, against 33 to 49 us on the
control lane (`runtime.md`).

## Options

| Option | Reads per second, three alternating runs |
|---|---|
| Bulk lane | 3,026, 2,871, 3,040 |
| Control lane for requests of at most two sectors (chosen) | 4,712, 3,372, 4,602 |
| GlusterFS, from its servers' page cache | 3,617, 3,256, 3,542 |

Larger thresholds were not tried: file data on the control lane delays log writes. Writes stay on the bulk lane, because
draining that lane is what makes their space reusable.
