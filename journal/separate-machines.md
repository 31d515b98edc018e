# The forecast cycle on separate machines

Each question was written before its run. The machines are virtual, with two cores each, and their traffic passes through tunnels that use those cores.
Their processors differ by up to a factor of 2.

## 64 machines: what do the slow machines lack?

On 253 machines, the last 1% of the checkpoint took up to half of the time. One machine cannot show why: all its processes have the same processor, and a shaped link
is only a guess at the cause. The run records each rank's timeline and each daemon's waits, on 64 machines with 3 separate managers, which is the smallest size with many full stripes.

## 253 machines: which waits grow with the size?

Do the one-round-trip append, the packet classes, the payloads stored ahead and the shorter size queries reach 0.8 of the probe? Relays, one metanode for 1,012 ranks, and the slowest of 253 machines
appear only at this size: on one machine, 253 mounts compete for 32 cores. The same run times `d6fd493`, and cuts power and links at the peak of the checkpoint.
