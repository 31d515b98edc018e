# A write-only file kept its old size and owner after a lapse

Found by an independent test of the core, model-labelled, in 2 of 2 runs. Another node truncated one file and gave away another during a pause of 7 s.
Afterwards an append of 100 bytes to the empty file returned 10 under an `RLIMIT_FSIZE`, and the new owner's `fchmod` gave EPERM.

The notices of both changes omit a lapsed node, and `FileReopener` omitted every file that was not readable. For a directory it discarded the attributes.

It now [refreshes every open inode](../refresh-after-a-lapse.md), and corrects the kernel's size and permissions as the notices would have.
The kernel makes both checks without a request, so a call that precedes that correction still uses the old values.

Test: `test_write_only_files_get_the_changes_of_the_lapse`, which times out on 5e99bc4a.
