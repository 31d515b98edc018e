# Late finds in disk management (open)

An independent storage test found the handovers, and a developer the false rollback, both model-labelled.

| How it showed | Cause, by reading | Left to try |
|---|---|---|
| With a dead, rebuilt disk and one broken link for each manager, leaders handed over every 80 s, with stalls of 12 to 19 s. | `find_failed_groups` counts the rebuilt disk. f0c24a0 introduced the handover, and stays, because the outage without it had no end. | Ignore rebuilt disks. The view cannot tell which those are: `needs_rebuild` is set when a rebuild starts, and also if it has no target. Ignoring such a disk would bring the endless outage back, so the space server would have to publish which disks are empty. |
| With `f = 2`, a peer that was down during a replacement and had the old file accepted the old server. The replacement falsely logged `rolled back` in 2 of 2 runs, and the cluster became healthy. | The peer stores the old server's boot record. Another start order could cause a false report of lost metadata. | Let a zeroed disk skip boot numbers. |

`tests/system/test_known_issues_disks.py` has an expected failure for each row, in this order:

- `test_leader_with_a_rebuilt_disk_and_one_broken_link_keeps_its_role`
- `test_peer_that_missed_a_replacement_causes_no_rollback_report`

Their markers have no `raises`, so that a timeout on a loaded machine cannot fail CI. That also hides a broken setup: check the failing assertion with `--runxfail`.
