# `splice` ended at an obsolete size during a local truncation

`test_racing_calls_have_the_outcomes_of_a_local_disk` failed in round 286 of seed 1, in about 14% of its runs, on one build of Linux 7.3.

1. A file has 32,828 bytes. A thread on node A starts `truncate` to 40,960, so A's kernel accepts no lower size.
2. Node B truncates the file to 0, and returns. A leaves its correction to the reply to the local truncation.
3. A thread on A calls `splice` for 4,096 bytes at 32,768. Its READ waits, and gets the zeros of the file of 40,960 bytes.
4. The call returns 60 zeros. A local disk gives 0 or 4,096. The bytes are right, and the count is that of the old size.

## Cause

The design assumed that `splice` reads the size after its READ, and the daemon does raise the size before it answers that READ. The result depends on the kernel build.
All rows run `run_differential.py --round 286` on 6 to 24 clusters at once:

| Kernel | Version | Failed rounds |
|---|---|---|
| Without the io_uring offset defect, as 7.3.0-fc-v892 | `d6fd493` | 35 of 2,379 |
| | `f65ffabd` | 40 of 629 |
| | `93437ff7` | 40 of 276 |
| 7.3.0-fc-v793 | `8ff06373` | 0 of about 1,800, most of them with added log lines |
| 7.3.0-fc-v793, with the emulation below | `8ff06373` | 20 of 173 |

Every published `filemap_splice_read` that we found reads the size after the READ, and so does v793: a minimal FUSE server that raises the size during the READ got 4,096 bytes
from `splice` and `sendfile`, also with a pending SETATTR. We first took that for a refutation of the cut, and searched the daemon in vain. The log of the failed run then showed the other kernel build.

That build was not available for the fix, and we did not find its source. So we emulated the suspected behaviour: `journal/patches/splice-cut-at-cached-size.patch` (base `8ff06373`) makes the test
cut each `splice` and `sendfile` at the size from `statx(AT_STATX_DONT_SYNC)`. It gives the same wrong result of the same call at nearly the same rate.
**The fix is verified only against that emulation.**

The cut was later confirmed on v892. A minimal FUSE server raised the size from 60 to 20,000 bytes during the READ, and `splice` returned 60 of the 4,096 requested bytes. `sendfile` returned all 4,096, because it repeats the splice in the kernel.

## Fix

| Change | Failed rounds with the emulation |
|---|---|
| None | 20 of 173 |
| The node sets the size marker before it answers the announcement. The reply to the local truncation replaces it under the inode lock, so no write sees it. | 2 of 396 |
| An empty read also waits for the announcement of its generation. | 0 of 1,000 |

In those two rounds, an empty `copy_file_range` had shown the truncation before its announcement, and the next call took the old size. A read with data already waited for the announcement.
An empty one now sends one report for each generation that it does not know to be announced.

| Rejected | Reason |
|---|---|
| Fail the READ with EINTR, like `copy_file_range` | A READ does not show whether its call was cut, so all kernels would get that error. A second reader of the page could still take it from the first one's repetition. |
| Let the remote truncation wait for the local one | Two truncations would wait for each other. |
| Set the marker for each announcement during a local truncation | A node announces its own truncation to itself, so each of 100 plain `ftruncate` calls set a marker. After its removal, all pages beyond the end count as cached, and later writes would invalidate them. So the requested size sets none, unless another node reports a truncation to it. |

**Tests:** `PendingTruncationTest` and `SizePublicationTest.EmptyReadWaitsForTheAnnouncementOfATruncation`. The differential test is unchanged.
On v793, its 300 rounds passed in 36 runs with seed 1, and in 24 with other seeds.

## What remains on a kernel that cuts

These follow from reading. The emulation showed none of them. Each needs a `splice` to start while the size is obsolete, and the file to outgrow that size before its READ.

- The size stems from an append that took its offset before a truncation.
- The correction waits for a `fallocate`, a copy into the file, or a SETATTR that sets no size.
- A read has shown a truncation to the size that the local truncation requests, and that truncation has not returned.

A later attempt did not reproduce the second case on v892: in three runs of 10 s, one node truncated and extended a file, while another called `fallocate` and `sendfile` on it. No fix was built.
A marker would outlast the `fallocate`, whose reply carries no size, and the next append would take its offset from it. `TruncationDuringALocalAllocationLeavesNoObsoleteSize` is an expected failure on the model of the kernel.

### A failed attempt with that marker

`journal/patches/marker-for-deferred-correction.patch` (base `e8599149`) sets the marker whenever a correction is deferred, which removes the obsolete size in the model. On mounts, one node alternated `fallocate` and an append for 15 s, while another kept truncating the file.

| Two alternating runs each | Appends | File positions near 2^63 after them |
|---|---|---|
| Without the patch | 1,912 and 1,754 | 0 |
| With it | 1,414 and 1,608 | 470 and 570 |

A short count of right bytes, which the next `splice` completes, is the smaller error, so the patch was not merged.
