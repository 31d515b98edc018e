# The versions of unflushed writes fill the disk logs

An independent test of the fixes, model-labelled, found it. Version 0.5.0 has it too.

## How it showed

Three disks of 64 MiB have 256 KiB free, and `flush_interval` is 10 s. A snapshot contains 3,000 files with an ACL of 500 entries. Eight nodes write one byte to each.
About 1,900 writes succeed before the first ENOSPC. Their flushes exhaust all disk logs, `snapshot delete` does not return, and no mount answers after a restart.
With the default `flush_interval`, about 700 writes succeed, and the cluster keeps working.

## Cause, from reading

`reserve_for_versions` reserves nothing if the versions of one call fit into half of the free sectors. Nothing records that allowance, so every unflushed call counts on the same half.
A flush cannot fail, and overdraws. Each of these writes reserves less than 1 KiB, and stores a header version of 4 KiB.

## Fix

The calls in progress now share that allowance, as [the entry on versions](block-map-versions-fill-metadata.md) describes. The finder's system test showed the bug in only one run of three, so a unit test
in `FullFileSystemTest`, with the guard `version_reservation`, replaces it.
