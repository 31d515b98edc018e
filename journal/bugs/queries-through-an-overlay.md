# Any user got root's queries through an overlay

Found by an independent test of clients, model-labelled. The listing of a private project came from reading.

Through an overlay that root had mounted, an ordinary user got every account of `quota show`, the snapshots of all projects, and the layout of another user's file.
On the mount itself, any user could list the snapshots of a project whose directory has the mode 0700.

overlayfs forwards `getxattr` with its mounter's ids, and the kernel checks nothing in the `system.` namespace. `Authorizer` saw other ids in `/proc`, and then assumed every capability for user 0.
That assumption is meant for calls that the kernel has checked. The listing had no check at all.

These queries and commands now use `read_exact_credentials`, which gives EPERM unless `/proc` confirms the request's ids. `snapshot list` needs search permission, as `.snapshots` does.
To answer with the ids from `/proc` instead was rejected: for a kernel thread that acts for a remote user, those are root's.

The first version also gave EPERM if the read of `/proc` timed out, so root was told "only root can" after a pause of the daemon. An independent test of the change, model-labelled, found that. It is now EIO.

The cost is that only the mounter can run `inspect`, `quota` and `snapshot` through an overlay, and that each query reads `/proc`.
Both tests of `test_query_permissions.py` fail with release 0.5.0.
