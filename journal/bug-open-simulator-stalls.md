# Six simulator seeds stall for 60 s (open)

Found by a run of new seeds, and repeated on 0e765fc. No cause has been confirmed, and no fix was tried. In the first five, the first fault begins very soon after
the start of a new cluster. A change of the code changes what a seed does, so diagnose them on that commit. 6,000 seeds passed on 7fe4264, which is too few to tell whether these are regressions.

| Seed | Faults | Log |
|---|---|---|
| 14301161 `--change-disks` | Two slow disks, and a pause of the manager during a split of the placement groups | The manager splits again when it resumes, and loses its lease. No leader is elected in 60 s without a fault. |
| 14001816 | Slow and hung disks | No leader is elected in 60 s after the healing. |
| 14004942 | The leader receives nothing from two block servers and a manager | It regains its role, and a node waits for 60 s. |
| 14100841 `--delays` | One block server receives nothing from two nodes | A node waits for 60 s, and nothing is logged. |
| 14401439 `--fill-metadata` | One block server is cut off from the others | A node waits for 60 s. |
| 14500527 `--lasting-slow-disk` | One slow disk | A node waits for 60 s. |

In the first two, the leader loses its lease during the commit of a split. A guess, from reading: it has adopted the new table, which no block server has received.
It then asks for the cluster record in a replica set that does not exist yet, and keeps the votes. That would not need a new cluster, only an added disk.

Tests: `known_issue_seed_*` in `tests/simulation/CMakeLists.txt`.
