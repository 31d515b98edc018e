# 128 ranks on each of 253 machines

## The question

0.5.0 failed the main job on 253 machines with 128 ranks each: 976 and 2,990 calls gave EIO in two runs without a fault, calls took up to 86 s, and two healthy nodes lapsed.
The causes were fixed on one machine, where 32 cores limit the job to about 4,000 ranks and a round trip takes microseconds. Do the fixes hold for 32,384 ranks and real round trips,
also when the machines of the leader and of the metanode are lost? Only separate machines can answer that, and 256 are the smallest cluster on which the failure was seen.
