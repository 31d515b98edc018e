# A descriptor missed its own node's change of an ACL by path

Found by an independent test of the fixes, model-labelled.

## Symptom

Four mounts had a file open, and changed its owner, mode and ACL concurrently, by path and by descriptor. After all calls had returned, `fgetxattr` on one node
returned an older ACL than the others: 91 times in 6,827 rounds, without a fault. In each examined round, that node had made the last change, by path. Directories were never affected.

## Cause

A lookup gives the path a new node id while the kernel's permissions are outdated, and the descriptor keeps the old one. `OwnerNotifier` tells only other nodes,
`set_acl` updates only the id of its request, and `prepare_setattr_reply` updates the other ids only for a new owner. Four sequences without concurrency did not reproduce it.

## Fix

Permissions belong to the inode, but each node id had its own copy, and eleven callers chose which copies to update. `KernelNode::record_attributes` now passes a newer `permission_version` to all ids of the inode, and a new id exchanges it with the earlier ones.
The invalidation of the kernel's cached ACLs follows from that, as for a notice.

A call of `record_acls` after each local change would have covered `setxattr`, but not `chmod`, or a lookup that learns of a change first. Passing on only different ACLs is wrong too: an id with an old version would accept an older notice.

The fix adds no message.

## Tests

`NodeTableTest.AllIdsOfAnInodeGetTheNewestAcl` is deterministic. `test_descriptors_show_one_acl_after_concurrent_changes` has the race, and fails with `3aeb5b30`.
