# The versions of unflushed writes fill the disk logs (open)

An independent test of the fixes, model-labelled, found it. Version 0.5.0 has it too.

## How it showed

Three disks of 64 MiB have 256 KiB free, and `flush_interval` is 10 s. A snapshot contains 3,000 files with an ACL of 500 entries. Eight nodes write one byte to each.
About 1,900 writes succeed before the first ENOSPC. Their flushes exhaust all disk logs, `snapshot delete` does not return, and no mount answers after a restart.
With the default `flush_interval`, about 700 writes succeed, and the cluster keeps working.

## Cause, from reading

`reserve_for_versions` reserves nothing if the versions of one call fit into half of the free sectors. Nothing records that allowance, so every unflushed call counts on the same half.
A flush cannot fail, and overdraws. Each of these writes reserves less than 1 KiB, and stores a header version of 4 KiB.

## Fix to try

Whenever a call asks for the estimate, reserve the header version in full, and count the other versions of the unflushed calls against the allowance.

Test: `test_unflushed_writes_under_a_snapshot_leave_no_area_overfull`, an expected failure. It showed the bug in one of three runs.
