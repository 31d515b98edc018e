# Each removal stalls for 100 ms after the departure of its metanode

An independent test of the operator's tools, model-labelled, read files on one node, unmounted their writer, and removed them. Each `unlink` took 97 ms.

Cause: each cached inode still named the departed incarnation. `call_member` fails for it only after the retry delay, and `call_metanode` located the metanode after that.

Fix: `call_metanode` locates the metanode first if the cached one is not active. The finder's script then took 1.8 ms for each file. A located metanode that is
not active still causes the delay, so a failover has no busy loop. The fix has no known cost.

Test: `test_removals_do_not_each_call_a_departed_metanode`, which counts 41 failed calls for 40 files without the fix.
