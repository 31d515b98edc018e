# `gyrefs top` splits a job of Slurm 26.05 by task (open)

Found in release 0.5.0 by an independent field test, model-labelled.

140 tasks of one job gave 65 to 69 rows, and the largest was `other`. The `job_id` label of the metrics has the same keys. Slurm itself was not run: the test made cgroups with the names that other monitoring tools describe.

## Cause

This is from reading the code. From 26.05 on, Slurm names the cgroup of a job by its SLUID, unless `cgroup.conf` has `CgroupJobIdPaths=yes`. `find_slurm_job_id` accepts only `job_` and a number.

## Suggested fix

No fix was tried. Below a component that ends with `slurmstepd.scope`, take the component before `step_*`, and show `slurm:SLUID`.

## Test

`test_tasks_of_a_slurm_job_with_a_sluid_share_one_row` is an expected failure.
