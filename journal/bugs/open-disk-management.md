# Late finds in disk management (open)

Found by an independent storage test, model-labelled.

| How it showed | Cause, by reading | Left to try |
|---|---|---|
| With a dead, rebuilt disk and one broken link for each manager, leaders handed over every 80 s, with stalls of 12 to 19 s. | `find_failed_groups` counts the rebuilt disk. f0c24a0 introduced the handover, and stays, because the outage without it had no end. | Ignore rebuilt disks. The view cannot tell which those are: `needs_rebuild` is set when a rebuild starts, and also if it has no target. Ignoring such a disk would bring the endless outage back, so the space server would have to publish which disks are empty. |

The expected failure is `test_leader_with_a_rebuilt_disk_and_one_broken_link_keeps_its_role`.
Its marker has no `raises`, so that a timeout on a loaded machine cannot fail CI. That also hides a broken setup: check the failing assertion with `--runxfail`.
