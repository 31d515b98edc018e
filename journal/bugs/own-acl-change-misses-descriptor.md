# A descriptor can miss its own node's change of an ACL by path (open)

Found by an independent test of the fixes, model-labelled.

## Symptom

Four mounts had a file open, and changed its owner, mode and ACL concurrently, by path and by descriptor. After all calls had returned, `fgetxattr` on one node
returned an older ACL than the others: 91 times in 6,827 rounds, without a fault. In each examined round, that node had made the last change, by path. Directories were never affected.

## Suspected cause

A lookup gives the path a new node id while the kernel's permissions are outdated, and the descriptor keeps the old one. `OwnerNotifier` tells only other nodes,
`set_acl` updates only the id of its request, and `prepare_setattr_reply` updates the other ids only for a new owner. Four sequences without concurrency did not reproduce it.

## Suggested fix

Call `EntryTracker::record_acls` after a local change too.

## Test

`test_descriptors_show_one_acl_after_concurrent_changes` is an expected failure that depends on a race.
