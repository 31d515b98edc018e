# A new leader that was cut off from more than f failure groups kept its role

Found by a review, model-labelled, and shown in the simulator: with 2 of 5 disks cut off from the new leader alone, both were still down after 2 minutes.

`LeaseTable::is_isolated` counts only disks that have renewed in this term. Without that condition, dead disks would depose every leader in turn.

A block server without a leader sends its renewals to all managers. The standby managers now report such servers, as they report waiting nodes. The leader hands its
role over if one of them has never reached its term, and more than `f` failure groups are down. Dead groups count toward that, because one further disk may restore the service.

Cost: one more election. If every manager is cut off in this way, each gives up the role at most once in 80 s.

Tests: `DiskPartitionTest`, which also checks that dead disks, and a partition within the tolerance, cause no handover.
