# Open bugs of the kernel's caches

The documents listed these as limits, and an independent check of histories, model-labelled, reproduced the first four in 3 of 3 runs each. The tests are in
`tests/system/test_known_issues_cache.py`. For this review we read `fuse_dentry_revalidate`, `fuse_reverse_inval_entry`, `fuse_update_get_attr` and `fuse_permission` (`fs/fuse/dir.c`), and `getcwd`
(`fs/d_path.c`), in stored copies of the kernel's repository. The other statements about the kernel rest on the linked entries and on `test_kernel_limits.py`.

## `getcwd` of a node that is out of the cluster

`getcwd` calls nothing of the file system, and fails only if its entry is unhashed. The entry notification unhashes only through `d_invalidate`, under the parent's lock. With `FUSE_EXPIRE_ONLY` it
unhashes nothing. A call that stalled with the node can hold that lock, and `d_invalidate` detaches mounts.

The [search for mounts](detached-mounts.md) would now let the supervisor skip most directories that have one. That was not built. It would fail `getcwd` of every job at each late renewal, although nearly
no directory has been renamed. It would detach the mounts that the search cannot see, and still miss each directory whose parent is locked.

A later trial with a minimal FUSE server showed that no fix is left. With one unanswered UNLINK in the parent, the notification was still blocked after 3 s, and `getcwd` gave the old path. A node that is out of the cluster
has exactly such requests. After the reply, `getcwd` gave ENOENT. The system call has no other result that a file system can cause, and ENOENT says that the directory was removed. So the invalidation would replace
a wrong result for the renamed directories with a wrong result for all of them. A second reading, of Linux 6.12.124, confirmed both points.

## Pages after the stop or death of both processes

A load from a mapped page runs no kernel code, and `sendfile` takes a valid page without a request. Only a notification removes such pages, and the kernel refuses it once the last process has closed the device.
A further supervisor only moves the limit, because a frozen container or a signal to its whole cgroup includes it. One outside the container would need a second service, and the daemon's device.
It was not built. Other nodes cannot wait for the node instead, because they cannot tell it from a dead machine.

For `sendfile` and `splice` alone, a BPF program on `file_permission` could compare the time with the end of the lease. `filemap_splice_read` (`mm/filemap.c`) itself calls the file system only for a page that is not up to date.
That needs BPF, which the test kernel refuses, so it was not built.

## A preempted `splice` delays the size marker

`filemap_splice_read` reads `i_size` twice: before it takes the pages, where it ends the call at the end of the file, and afterwards, where it computes the count. Neither read calls the file system, and an inode has one size.
While a thread is between the two with a short page, any size above the old one gives it zeros, and any other size ends the copies of other threads without a request. So no value is right for both, and
the supervisor cannot delay the other nodes, which take it for dead. Only a refusal before the call could fix this, which needs the same BPF program.

The avoidable part of that delay was [the search for such threads](busy-ranks-delay-the-size-marker.md), which is now bounded.

## The size marker

With `AT_STATX_DONT_SYNC`, `fuse_update_get_attr` returns the cached size without a request, so the daemon cannot hide the marker. Without the marker, copies would end at an old size, which is worse.
A lower marker would look like a real size.

An unlocked append that has taken its offset from the marker leaves a position near 2^63. Refusing it with EINTR would fail `echo >> log` after each late renewal, so only appends that depend on their position are refused.

## A starved thread or a kernel lock blocks other nodes

The size may not rise under a thread that is preempted in `splice`, and the kernel moves an entry only under its rename locks. The alternatives are a wrong result, or the expulsion of a node
for what one user does. [Waits without a timeout](../waits-without-timeout.md) has the options that were tried. One cause has ended: a thread that [polls with `sched_yield`](yielding-thread-stalls-announcement.md).

| Further option | Why it is no fix |
|---|---|
| Limit the node's exemption from expulsion to the blocked file, or to some minutes | The appends to that file still fail until then. An expulsion lets them continue, but the supervisor waits for the same thread, so copies on that node end at the old size. It also ends the locks of all other users there. |
| Let the append return, and raise the size later | The same short copies, in place of a clean error |
| Give the starved thread a processor | The daemon changes no application. |
| Refuse `splice` from the mount | An open flag cannot: on the affected kernels `FOPEN_DIRECT_IO` does not select the splice function. It needs BPF. |

## Refusals from cached permissions

The kernel refuses a change of attributes from its cached owner before any request, and checks a directory's permissions in another request than the lookup of the name. Without `default_permissions` the daemon would decide alone,
but it [cannot get the groups](../authorization.md#options) of a caller that `/proc` does not describe. So the two tolerances of the differential test stay. Holding the open token of every cached inode ends the first refusal, but [keeps removed files](removed-fifo.md#a-trial-of-the-first-option).

## Older descriptors without the agent

A model-labelled review ran a daemon without `CAP_DAC_READ_SEARCH`. After a remote `chmod`, a file has two node ids. `sendfile` through the older one gave EIO after an `ftruncate`, and a new owner's `fchmod` gave EPERM.
`caab361` does the same. No notification lowers a cached size or replaces an owner, and the agent cannot open an id without that capability. A superseded id has no path either, so we know no fix.

## A revoked permission after a stall

The approvals of a directory return 5 s after a remote `chmod`. A call that passed the kernel's check before that, and sends its request after those 5 s, is not checked again. It overlaps the `chmod`, so only the order of the two effects is wrong.

We have no reproduction, and no test. The kernel sends the request directly after its last check, so the thread would have to be preempted there for 5 s, and the development machine does not preempt kernel code. A `rename` checks two
directories, but a paused metanode of the second stalls the path resolution before the check of the first. Recording the permission version of each thread's last GETATTR would be exact for threads with an id. It was [reproduced and fixed](revoked-permission-after-stall.md) later.

## inotify

FUSE reports no watch, and no notification raises an event, so the daemon reports no remote change. The agent could raise one by repeating the call without effect, as it does for a renamed directory.
That needs a notice of each change to each node that caches the inode, and was not tried. Local events were also missed once a file had got a new node id. It now [keeps its id](detached-mounts.md) unless the agent fails.

A later review checked this against the source of Linux 6.12. No fix exists within the present mechanisms.

| Question | Source |
|---|---|
| Can the daemon raise `IN_CREATE`? | No. `fs/fuse` calls no `fsnotify` function. `fsnotify_create` and `fsnotify_mkdir` follow a creating call in `fs/namei.c`. |
| Does any of the seven notifications raise an event? | Only indirectly. `FUSE_NOTIFY_DELETE` clears the link count, so `dentry_unlink_inode` (`fs/dcache.c`) reports `IN_DELETE_SELF`. The parent gets no event. |
| Can the daemon see a watch? | No request shows it. `inotify_find_inode` resolves the path and checks the read permission, as `access` does. |
| Can it refuse the watch, so that programs poll? | Only in `security_path_notify`, a hook of security modules. That would also end the local events, which work. |

What remains is a new feature: each change is sent to each node that caches the directory, whose agent repeats the call under the lock of that directory.

We tried that repetition with a minimal FUSE server on Linux 7.3, and `mknod` as the call:

| State of the kernel | Result |
|---|---|
| It has not looked up the new name | `IN_CREATE` is raised. |
| A program has looked up the name before the repetition | EEXIST, and no event |
| The same, and the server answers the repetition's lookup with ENOENT | `IN_CREATE` is raised, but the kernel drops the entry. `/proc` shows an open descriptor of the file as deleted. |

So the repetition either misses the event, or damages the entry of a file in use. It would have to delay each lookup of a new name until the agent has run, on every node that caches the directory, whether or not a watch exists.
