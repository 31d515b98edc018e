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

## Wrong results

A failed system call ends the run. A wrong result does not: the run finishes, reports `verified: false` and exits
with 1, so that a file system that loses appends still gets a figure beside its errors.
