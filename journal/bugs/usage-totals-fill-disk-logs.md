# The usage totals of many owners deadlocked a full file system

**Found by** an independent operator test, model-labelled. One node created 56,000 files with distinct users and groups on disks of 64 MiB, and filled the file system.
`symlink` gave EIO after 55 s in place of ENOSPC. After a crash of all processes, the disk logs refused all writes, and `rm` gave EIO.

## Cause

Each trim writes the member's totals, here 1.5 MB, into the snapshot of its metadata log. The block server counted them as bytes that a trim frees, so calls waited for ever.
The retirement then stored all 112,000 accounts in one transaction, which could overdraw.

## Fix

The snapshot of a metadata log counts as permanent bytes. Totals of more than one unit are retired in steps, which wait in an overfull area. The catalog's header has the number of accounts that are added,
so that a new leader continues there.

**Cost:** two fields of `CatalogHeader`. Each step compares the whole catalog in memory.

**Test:** `FullFileSystemTest.TotalsOfManyAccountsLeadToEnospcAndAreRetiredOnce` fails without each of the guards `permanent_log_snapshot`, `retirement_steps` and `retirement_progress`.

## EIO in place of ENOSPC

With that fix, the finder's last `symlink` still gave EIO, one unit below the nearly full level. The first guess was that the rewrites of the totals keep the call from its reservation. That was wrong: an idle node rewrites nothing.

The header block of a log holds the first 512 KiB of its snapshot, which are 5.5 units of a disk of 64 MiB, and it still counted as bytes that a trim frees. So the permanent bytes stayed below 42 units while no reservation fitted below 47.
The unit test had missed it, because its `log_size` limits a block to 64 KiB. The header of a metadata log now counts as permanent too.

**Test:** `FullFileSystemTest.TotalsInTheLogHeaderLeadToEnospc` gives EIO without the guard `permanent_log_header`. `test_node_with_many_owners_gets_enospc_on_a_full_file_system` was the expected failure, and passes.

## Open

The totals of a running node still have no bound, cannot move to pages, and are stored twice during a trim. By computation, 150,000 accounts on one mount exceed the levels of a disk of 64 MiB even if it is empty,
and 3 million those of a disk of 1 GiB. Refusing new accounts would not help, because deletions add them too. A running member would have to hand its totals to the catalog, exactly once. That was not attempted.
`TotalsOfManyAccountsFitIntoAnEmptyFileSystem` is the expected failure.
