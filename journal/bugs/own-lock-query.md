# `F_OFD_GETLK` with `F_UNLCK` returned the lock of another owner

Found by an independent test of the clients, model-labelled. caab361 has it too.

That call asks for a lock of the caller's own description. The daemon sent it to the lock server as an ordinary search for a conflict.
It now answers from the locks that it has granted to that owner, at no cost.

Test: `test_query_with_f_unlck_returns_only_locks_of_the_description` in `tests/system/test_lock_owners.py`

An independent test of that change, model-labelled, found that the answer preceded any check of the incarnation. After an expulsion, two nodes reported their own write lock on one range.
The query now makes the ordinary call first, which gives EIO for a lost lock and costs the request that the first fix had saved. Test: `test_query_with_f_unlck_fails_for_a_lost_lock`
