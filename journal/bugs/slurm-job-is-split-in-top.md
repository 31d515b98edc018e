# `gyrefs top` splits a job of Slurm 26.05 by task

Found in release 0.5.0 by an independent field test, model-labelled.

140 tasks of one job gave 65 to 69 rows, and the largest was `other`. The `job_id` label of the metrics has the same keys. Slurm itself was not run: the test made cgroups with the names that other monitoring tools describe.

## Cause

From 26.05 on, Slurm names the cgroup of a job by its SLUID, unless `cgroup.conf` has `CgroupJobIdPaths=yes`. `find_slurm_job_id` accepts only `job_` and a number.

## Fix

Below a component that ends with `slurmstepd.scope`, the one before `step_*` names the job, as `slurm:SLUID`. Slurm itself was still not run.

## Test

`CallerJobTest.FindsTheSlurmJobInEitherCgroupVersion`
