# An idle node admits a truncation whose versions do not fit (open)

Found by an independent operator test, model-labelled. A node had a file of 1,100,000 extents open, which a snapshot contained. It was idle while another node filled the file system.

Its `ftruncate` was committed, and gave EIO after 55 s. `stat` of the file and reads of it in the snapshot then gave EIO too, until a large file was deleted.
On the node that had filled the file system, the call gave ENOSPC after 3 s, and the file was intact.

## Cause

This is from reading the code. `reserve_for_versions` reserves nothing if `get_page_space` shows enough free sectors. That uses the last reply of each block server, of any age,
and a truncation sends them no request before the estimate. Its later steps then wait for space, and each lock of the inode waits for those steps.

## Suggested fix

No fix was tried. While there is a snapshot, refresh outdated usages before the estimate.

## Test

`test_idle_node_refuses_a_truncation_whose_versions_do_not_fit` is an expected failure.
