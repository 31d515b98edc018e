# POSIX ACLs

## Problem

`mv` of a file with the ACL `user:5003:rw-, group::---` onto GyreFS exits with 0. The user loses access, and the owning group gains write
access, because the mask becomes the group bits. With ACLs, both keep what they had.

## Decisions

| Question | Choice | Alternative, not built |
|---|---|---|
| Storage | `access_acl` and `default_acl` in the inode header, up to 4 KiB each. They change in one transaction with the mode. | Extended attributes need a tree read for each check, and can disagree with a cached mode. |
| Encoding | That of Linux's extended attribute, so a reply needs no conversion. An access ACL without a mask is stored as the mode only. | A message for each entry |
| Interface | Two members of `AttributeChanges`, so `set_attributes` supplies the outcome after a lapse, and the durable refusal. | A new method of `FileSystem` |
| Approvals | `Permissions` includes the access ACL, so approvals and `OwnerNotice` carry its bytes: 44 for one named user. | Approvals with `permission_version` are shorter, but a change of the default ACL would void them, and a notice would pair a new version with an old ACL. |
| Who may set an ACL | The metanode checks the owner, and ignores approvals. | The kernel does not fetch the owner before this check. |
| Umask | With `FUSE_DONT_MASK`, the request carries it, and the metanode applies it unless there is a default ACL. | The kernel's masking defeats default ACLs. |
| The kernel's ACL fetch | `AclFetchServer` answers from the node id's attributes, before `begin_request`. | A normal request would cost a fetch, and break the recognition of renames and calls. |
| An empty mask | The ACL is ignored, as in Linux. | The POSIX draft denies a named user what the others may do. |
| Concurrent writes | An access ACL that lets the group execute takes the whole write token, because it can make a setgid file executable. | Taking it only for a setgid file needs the mode before the lock. The first version took it for every ACL, which flushes each file of `cp -a`. |
| Snapshots | No code: a header version contains both ACLs. Its reservation stays 1 KiB, so a large ACL, like a long symbolic link, exceeds it until the next report of the usage. | Reserving for the largest header would take over 30 KiB for each removal. |
| fsck | A malformed ACL, or one that contradicts the mode, is removed together with the group's and the others' permissions. | Removing only the ACL would grant what its entries denied. |

## The race between the mode and the ACL

The wrong guess was that an answer from the node id's attributes keeps the mode and the ACL of one version together. In the experiment, one node alternates
between an ACL and none, 3,400 to 4,200 times in 4 s. Both states give a user the same result, and three processes of that user make calls on another node.

| Both states | Wrong `access` | Wrong `open` |
|---|---|---|
| Permit | 26 of 7,566 | 0 of 4,245 |
| Deny | 13 of 7,222 | 0 of 7,481 |

The mode of the version with the ACL, without that ACL, gives exactly these results. The kernel reads the mode, and then the ACL from its cache or from the daemon.
An ACL decides alone, so only the answer "no ACL" can go with a wrong mode. That has two causes:

1. The kernel drops its cached ACL *before* it sends GETATTR. Another thread can cache "no ACL" before the reply brings the mode of a new one.
   `KernelNode::record_attributes` now has the inode invalidated as soon as it sees other ACLs. The same window could keep an ACL that a finished call had revoked.
2. The ACL is removed between a thread's read of the mode and its fetch.

| Remedy for the second | Verdict |
|---|---|
| Always answer a missing ACL with the three entries that equal the mode | `getxattr` uses the same request and the same cache, so `ls -l` would mark every file with `+`. |
| Do that only if the version has changed since the thread's GETATTR | `fstat` and `fgetxattr` send the same two requests, and a thread that uses the kernel's cached attributes sends no GETATTR. |
| Fail the fetch with ESTALE | The kernel repeats a call only once. |
| For 5 s after a removal, tell a check from `getxattr` by `/proc`, and prevent the caching of both answers | **Chosen.** An inode whose ACL does not change pays nothing. |

Only the last was built. The check of a path inside a `getxattr` call counts as that call, and so keeps the race. The node repeats that check, so the result can only be a wrong refusal.

The first remedy had a side effect, which a model-labelled independent test found. The invalidation makes the kernel drop the attributes of the LOOKUP that has brought the new ACL.
After a remote `chown` and `setfacl` of a directory, the new owner's first `chmod` gave EPERM. The lookup of a node whose ACLs have changed now corrects the kernel's permissions first.

## Cost

Counts for each call on a file three components deep, without an ACL, on a node that has not created it. The owner is root.

| Call | Requests before | Requests now, by the owner | By another user | Token requests, before and now |
|---|---|---|---|---|
| `stat` | 7 | 7 | 7 + 3 fetches | 2 |
| `open` and `close` | 10 | 10 | 10 + 4 fetches | 4 |
| `pwrite` of 100 kB | 1 | | 1 | 1 |
| `cp -a`, for each small file, without its WRITE | 13.2 | 14.2, and one command of an agent | | 5.2 |

The daemon answers a fetch from its memory, without a coroutine or a message. The kernel sends it because `FUSE_POSIX_ACL` applies to the whole mount, and without that flag it would refuse a named user by the mode.
No time was measured.

## Checks

| Check | Result |
|---|---|
| `tests/system/posix/test_acls.py`, with the unchanged test of the race | Passes |
| The `mv` above, onto one mount and checked on another | Right |
| 1,500 random calls by five users on two mounts, compared with a local disk, 12 more seeds | No difference, before the remedies of the race |
| 5,000 directories with two ACLs of 511 entries in two snapshots, on three disks of 64 MiB; one run | `chmod` gives ENOSPC after 181 directories, and so does `rmdir`. After the deletion of the snapshots, all can be removed, and fsck is clean. |
| Each of the 8 guards, disabled | Its test in `guards.txt` fails |

The simulator (`--acls`) also detects the absence of `acl_evaluation`, `acl_inheritance`, `acl_sets_mode` and `chmod_sets_acl_mask` within 3 seeds.
Its first version missed the last, because the evaluation takes the mask from the mode. It now compares the stored ACL too.

## What is left

- `getxattr` of an ACL on a descriptor or a mount point can miss a remote change until the next `stat`. The kernel answers it from its cache, which has no timeout.
- The rules of `AclFetchServer` have no guards, because `src/fuse` has no switchable copy.
- Callers in a user namespace, and kernels other than 7.3, are untested.
