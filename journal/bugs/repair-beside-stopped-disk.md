# A repair beside a stopped disk left an intact cluster critical

Found by an independent test of the operator's tools, model-labelled. After `fsck --repair` with one of three block servers stopped, `status` exited with 4
and `a repair has not finished`, until every node was unmounted for another repair. `caab361` does the same.

An unreachable shard is a problem, so the repair began and stored `needs_repair`. When a scrub could not remove the problem, it returned before the step that
clears the report. It now goes on to that step. The command still lists the unreadable shards and exits with 1, since it has not verified them.

A suspicion was wrong: that such a repair marks bytes as lost which only stopped disks have. `rebuild_rows` counts absent shards as able to complete a row.
There is no cost.

Test: `test_repair_beside_a_stopped_disk_leaves_no_damage_report`.
