# An interrupted `flock` wait removed a later shared lock of its description

Found by an independent test of the clients, model-labelled. caab361 does not have it.

After `exec 9>lock; flock -x -w 1 9 & sleep 0.3; flock -s -n 9; wait`, another node got an exclusive lock beside the shared one.
An upgrade first removes the shared lock, so the daemon released that after each failed one. It assumed that the shared lock had preceded the request.

The owner now counts its grants, and a failed request leaves a lock that was granted after its start. That has no cost.

Test: `test_interrupted_flock_wait_leaves_a_later_shared_lock_of_its_description` in `tests/system/test_lock_owners.py`
