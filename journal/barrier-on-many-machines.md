# 128 ranks with a barrier on separate machines

## The questions

1. A round trip takes 2 ms between idle machines and 12 ms during a checkpoint, and an append needs three or four in a row. Is that delay a queue behind the writer's own shards,
   which a window could remove, or the wait for a core? The shaped network has priority queues and no tunnel, so it cannot tell. 36 machines are enough for full stripes.
2. Where does the time of `gyrefs bench forecast --ranks-per-mount 128 --step-barrier` go? That job had half the rate of one without a barrier on 253 machines, and was never profiled.
3. Do the changes that follow gain against 0.5.0 on the same 253 machines, and what do they reach on 700?
