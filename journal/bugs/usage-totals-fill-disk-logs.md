# The usage totals of many owners deadlock a full cluster (open)

Found by an independent operator test, model-labelled. One node created 56,000 files, each with its own user and group id, on disks of 64 MiB. There was no limit and no snapshot.

Once the data area was full, `symlink` on that node gave EIO after 55 s in place of ENOSPC, and no area was reported as nearly full. After a crash of all processes the disk logs
refused all writes, the recoveries did not end, and `rm` gave EIO on both nodes. With one owner, the same steps gave ENOSPC, and `rm` succeeded.

## Cause

This is from reading the code. `ObjectStore::run_checkpoints` writes all of `usage_totals_` into the ring's snapshot. It has no reservation, and counts as log bytes, so calls wait for a trim that frees nothing.
The retirement of the member then adds all accounts in one transaction of `Catalog::commit`, which may overdraw.

## Suggested fix

No fix was tried. Move large totals to the catalog in bounded steps, and count a new account as growth of the call that adds it.

## Test

`test_node_with_many_owners_gets_enospc_on_a_full_file_system` is an expected failure. It does not include the crash.
