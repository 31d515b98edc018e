# `status` was healthy while a replaced disk was still empty

Found by an independent operator test, model-labelled. A script replaced a disk within 3 s, waited for the exit code 0, and replaced the next one. With 2 s of packet loss between
the first block server and the manager, all 20 MiB were lost. `caab361` has it too.

`status` combined the leader's view, which still described the previous boot, with the answer of the new boot that its metadata was complete.

A disk is now `catching_up` until both have the same boot id. The repair backlog must also come from a view that is at least as new as the reported one. That second
window was found by reading, and has no test of its own. `disk replace` already made both checks. There is no cost.

Test: `test_zeroed_disk_is_not_healthy_before_the_leader_knows_of_it`.
