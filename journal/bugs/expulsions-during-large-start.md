# Idle nodes were expelled during the start of 700 mounts (open)

Found by a developer's run of the forecast cycle, model-labelled. On 30d5b17, leases expired during `gyrefs cluster up --nodes 700` in 3 of 5 starts, on an otherwise idle
machine with 32 cores. The nodes rejoined, and the cycle then verified every byte. 7fe4264 had no expulsion in 3 starts, and `caab361` none in 1.

The cause is unknown, and no fix was tried. The last two starts were the fastest and had none, so a cold machine may explain it. These runs do not exclude a regression. It has no test.

Six later starts, three of 0e7e575 and three of 833abdb, had no expulsion.
