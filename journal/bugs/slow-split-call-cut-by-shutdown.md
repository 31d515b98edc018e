# A shutdown cut a slow split call short

Found while [a test's failure under load](ptrace-steps-outlast-lease.md) was reproduced, model-labelled.

After SIGTERM, an append of 64 MiB returned 23,986,128, although it was stored whole. Its thread shared two processors with 24 busy loops, and needed longer for its 512 requests than the 13 s of the shutdown's timeouts.

The last of those timeouts now counts from the latest request of such a call. The node has left the cluster by then, so the wait delays only its exit. A caller that sends no request for a third of `lease_duration` still gets a short count,
as after SIGKILL.

`test_slow_split_write_returns_its_full_count_after_sigterm` delays each reply by 40 ms. Without the fix, the daemon exits during the call. A delay of 250 ms had passed without it, because it slowed the shutdown's own steps too.
