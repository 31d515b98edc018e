# `getxattr` returned an ACL that another node had changed

A known issue of release 0.5.0, which listed it as a limit of the kernel.

The kernel answers `getxattr` from its cached ACL, and drops that only in a lookup or a permission check. A call on a descriptor or a mount point has neither.

| Option | Verdict |
|---|---|
| Invalidate before each reply, so that the kernel caches no ACL, and fetch the attributes for an explicit call | Not built. Every permission check of a user other than the owner fetches the ACL. Each would need a read of `/proc`, and its invalidation would make the kernel drop the attributes in concurrent replies. |
| Invalidate when the attribute token is revoked | Not built. A node holds that token only for an inode that has been unchanged for 200 ms. |
| **Send the notice of a `chown` for ACLs too** | Chosen. It goes to the holders of the open token, to the watchers of a directory, and for the root to all nodes. |

The receiver only invalidates. The correction that follows a `chown` can need the kernel's inode lock, which a `setxattr` on that node holds while it waits for its own notices.

The first version ignored a notice with the ACLs that the node already had, and with it its version, so an older notice that arrived later was accepted. An independent test, model-labelled, got 11 stale
answers in 2,200 rounds of concurrent changes (`NodeTableTest.OlderNoticeOfAnAclIsIgnored`).

A change of an ACL costs one more round trip to a token server, two for a directory, and one to each such node. It waits for the lapse of one that is silent.
A file that is a mount point, an `O_PATH` descriptor of a file, and a FIFO are not reported to any node, and still show the earlier ACL until the next `stat`.

The first three tests of `test_acl_notices.py` fail with release 0.5.0.
