# Load by user and job

## Problem

The counters of a node showed that it was busy, but not for whom. An operator of 700 nodes could not find the job that slows the others.
A FUSE request names its user and its thread, but no job or cgroup.

## Decisions

Only the chosen options were built.

| Question | Choice | Alternative |
|---|---|---|
| The job of a request | `/proc/TID/cgroup`, once for each thread and then every 10 s | `SLURM_JOB_ID` in the environment is set by the user, and reading it needs the process's memory lock. A read for each request takes the kernel's global cgroup lock. |
| When it is read | Beside the request, on one thread. The counters stay with the calling thread until the job is known. | Before the request, no short process would be missed, but a slow move of another process between cgroups would stall file operations. |
| Work for each request | One lookup of the thread, and additions. The rows are updated when they are read, and every 10 s. | Updating the row at once needs a transfer when the job becomes known. |
| Waits | The integral of the requests in progress | Adding each latency at the reply would hide the job that hangs. |
| Rates | The node waits for the interval, and subtracts. | Two queries would have to detect restarted nodes and expired rows in the command. |
| Collection | The command asks each node, as `waiters` does. | Reports to the leader would load it all the time. |
| Bound of the series | 128 rows, then one for each user up to 192, then one for all | With a single overflow row, one user with many cgroups would hide all others. A sketch of the heaviest jobs replaces rows, which resets their counters. |
| The label | `job_id` | Prometheus renames a label `job` to `exported_job`. |

## Results

| Measure | Method | Result |
|---|---|---|
| Cost | `perf record` of a daemon, while 4 processes alternate `fstat` and a `pread` of 100 bytes, at 28,000 requests/s | 32 of 18,000 samples (0.2%) in the functions of `LoadTable`, without their clock reads |
| Reads of `/proc` | The same run | 10 for 274,000 requests |
| Very short processes | 300 runs of `stat`, on a machine with a load of about 100 on 32 cores | 829 of 901 requests got their cgroup, 57 `unknown`, and 15 `/`, which version 1 shows for an exiting thread. All got their user. |

The first version had no series before the first request, which the test of the documented metrics found. The overflow row is now permanent.

No real Slurm was run: the tests use cgroups with its names. The command has run on at most 24 nodes. There, 300 users on one node gave a sum that was exact to the byte.
