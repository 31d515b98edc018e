# The forecast cycle on separate machines

Each question was written before its run. The machines are virtual, with two cores each, and their traffic passes through tunnels that use those cores.
Their processors differ by up to a factor of 2.

## 64 machines: what do the slow machines lack?

On 253 machines, the last 1% of the checkpoint took up to half of the time. One machine cannot show why: all its processes have the same processor, and a shaped link
is only a guess at the cause. The run records each rank's timeline and each daemon's waits, on 64 machines with 3 separate managers, which is the smallest size with many full stripes.
