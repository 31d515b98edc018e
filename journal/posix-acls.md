# POSIX ACLs

Not merged. The work is `journal/patches/posix-acls.patch`, against `a0097c1e`. It has one [known race](#the-open-race), and two of its tests fail because of it.

## Problem

`mv` of a file with the ACL `user:5003:rw-, group::---` onto GyreFS exits with 0. The user loses access, and the owning group gains write
access, because the mask becomes the group bits. With the patch, both keep what they had.

## Decisions

| Question | Choice | Alternative, not built |
|---|---|---|
| Storage | `access_acl` and `default_acl` in the inode header, up to 4 KiB each. They change in one transaction with the mode. | Extended attributes need a tree read for each check, and can disagree with a cached mode. |
| Encoding | That of Linux's extended attribute, so a reply needs no conversion. An access ACL without a mask is stored as the mode only. | A message for each entry |
| Interface | Two members of `AttributeChanges`, so `set_attributes` supplies the outcome after a lapse, and the durable refusal. | A new method of `FileSystem` |
| Approvals | `Permissions` includes the access ACL, so approvals and `OwnerNotice` carry its bytes: 44 for one named user. | Approvals with `permission_version` are shorter, but a change of the default ACL would void them, and a notice would pair a new version with an old ACL. |
| Who may set an ACL | The metanode checks the owner, and ignores approvals. | The kernel does not fetch the owner before this check. |
| Umask | With `FUSE_DONT_MASK`, the request carries it, and the metanode applies it unless there is a default ACL. | The kernel's masking defeats default ACLs. |
| The kernel's ACL fetch | `dispatch_request` answers from the node id's attributes, before `begin_request`. | A normal request would cost a fetch, and break the recognition of renames and calls. |
| An empty mask | The ACL is ignored, as in Linux. | The POSIX draft denies a named user what the others may do. |
| Concurrent writes | A change of the access ACL takes the whole write token, because it can make a setgid file executable. | Taking it only for a setgid file needs the mode before the lock. |
| fsck | A malformed ACL, or one that contradicts the mode, is removed together with the group's and the others' permissions. | Removing only the ACL would grant what its entries denied. |

## What was run

On Linux 7.3. The first four rows ran on the final patch. The others ran on the same product changes before their last rebase.

| Check | Result |
|---|---|
| `tests/system/posix/test_acls.py` | 3 pass, and both cases of `test_access_sees_the_mode_and_the_acl_of_one_version` **fail** |
| The `mv` above, onto one mount and checked on another | Right |
| `Acl*`, `*Authoriz*` and `FsckTest.DetectsMalformedAcl`, which also repairs | 29 pass |
| `simulate --seed 11000 --seeds 30 --acls --delays` | No violation |
| `simulate --seed 11100 --seeds 40 --acls --lapses --timeouts` | No violation |
| The comparison of 1,500 random calls by five users on two mounts with a local disk, 12 more seeds | No difference |
| Each of the 8 new guards, disabled | Its test in `guards.txt` fails |
| 175 existing system tests: `test_authorization`, `test_attributes`, `test_differential`, `test_unnamed_files`, `test_local_semantics`, `test_applications`, `test_fuse_operations`, `test_attribute_replies`, `test_directory_moves`, `test_node_ids`, `test_concurrent_exchanges` | Pass |

The simulator also detects the absence of `acl_evaluation`, `acl_inheritance`, `acl_sets_mode` and `chmod_sets_acl_mask` within 3 seeds.
Its first version missed the last, because the evaluation takes the mask from the mode. It now compares the stored ACL too.

CMake built only `gyrefs`. The unit tests and the simulator were compiled by hand, and linked with the product's libraries and a switchable `authorization.cc`.
The patch adds an empty ACL to three expected values in `authorization_test.cc`, and changes no other existing assertion.

## The open race

The wrong guess was that an answer from the node id's attributes keeps the mode and the ACL of one version together. In the experiment, one node alternates
between an ACL and none, 3,400 to 4,200 times in 4 s. Both states give a user the same result, and three processes of that user make calls on another node.

| Both states | Wrong `access` | Wrong `open` |
|---|---|---|
| Permit | 26 of 7,566 | 0 of 4,245 |
| Deny | 13 of 7,222 | 0 of 7,481 |

The mode of the version with the ACL, without that ACL, gives exactly these results. The node repeats the check of an `open` after a change, which should
prevent a wrong grant, but not a wrong refusal. `chdir` and the opening of a FIFO have only the kernel's check, like `access`.
Two causes are likely. Both are inferred, and neither remedy was tried:

1. The ACL is removed between a thread's GETATTR and its fetch. If the version has changed since that GETATTR, the answer could be the three-entry ACL that
   equals the current mode, in place of ENODATA. The kernel would then decide by that ACL. An explicit `getxattr` must still get ENODATA.
2. The kernel discards its cached ACL before it sends GETATTR. Another thread can cache "no ACL" before the reply brings the new mode.
   A `FUSE_NOTIFY_INVAL_INODE` without a page range, before the first reply with a new version, should discard it again.

## What is left

1. Fix the race, so that the two tests pass unchanged, and remove its line from `docs/acls.md`.
2. `getxattr` of an ACL on a descriptor or a mount point does not refresh the attributes, so it can miss a remote change until the next `stat`.
   `docs/acls.md` says so. It has no test and no fix.
3. The early answer in `dispatch_request` has no guard, because `src/fuse` has no switchable copy. It needs a test of renames by a caller who owns none of the directories.
   Owners cause no ACL fetch, so the tests that run as root on its own files do not cover it.
4. Add tests for the ACL in `OwnerNotice`, the increment of `permission_version` by a default ACL, inheritance by `O_TMPFILE`, ENOSPC with large ACLs, and callers in a user namespace.
5. Build `all`, and run the whole suite, `guard_list`, clang-tidy, the sanitizers, pjdfstest, the format images and the oldest supported kernel. The mount now requires `FUSE_POSIX_ACL`, of Linux 4.9.
6. Measure; nothing was timed. Every check by a non-owner costs one more request, also without an ACL, which affects the opens of a job. `cp -a` now sets an ACL in place of `chmod`.
   Each metadata record of an inode carries its ACLs. If the extra request is too slow, it decides whether ACLs can be on by default.
7. Check that the field numbers 45 and 46 of `Inode` are still free. Link `docs/acls.md` from the README, name `--acls` in `docs/testing.md`, add the repair to `docs/internals/damage.md`,
   and give the backup commands in `test_applications.py` the options `-A` and `--acls`, which the patch adds to `docs/operations.md`. There is no metric for ACLs.
