# Open: a stalled lookup gives ENOMEM after SIGTERM

**Found by** an independent check of recorded calls, model-labelled. A `stat` of a cached name waits during an outage, and its daemon gets SIGTERM. It fails with ENOMEM in 3 of 3 runs, although nothing is mounted below the path.

**Cause**, by reading: the shutdown cancels the tasks of `MountGuard`. A search without a result counts as a possible mount, so `select_lookup_error` replaces EIO.

**Not fixed.** Two options were rejected by reading, because each can detach a nested mount:

| Option | Objection |
|---|---|
| Use the last successful search | It misses a later mount. |
| Search in the task of the request | The shutdown can cancel that task too. The reply is then ENOTCONN, after which the kernel drops the entry. |

The second would be safe if a LOOKUP that is cancelled during its search got ENOMEM. That is left to try. The gain is only another error number, from a mount that is ending.

**Test:** `test_stalled_lookup_without_a_nested_mount_gives_no_enomem_during_a_shutdown`, an expected failure.
