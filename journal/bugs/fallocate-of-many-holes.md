# `fallocate` of a file with many holes gave EIO

**Found by** an independent storage test, model-labelled. With 2,000,000 holes the call failed after 55 s in a healthy cluster, at 9,000 to 18,000 holes a second.

## Cause

A reply of the metanode listed 32 holes, although it had read 1,024 mappings. Each 32 holes took a reservation, a request and two commits, and the range was scanned in the same steps before and afterwards.

## Fix

A reply lists all holes among the mappings that it has read. A step assigns up to 1,024 of them, as far as half a unit of the smallest disk log holds their entries. Without free sectors it still assigns 32,
so that its reservation gives ENOSPC no earlier than before.

That call now takes 18 s on a loaded machine.

**Cost:** the replies for a range with many holes are larger.

## Test

`FragmentedFileTest.AllocationCoversHundredsOfHolesWithEachCommit` allows 24 batches for 5,000 holes. Before the fix there were 158.

## Open

The time is still linear in the number of holes, so a file with enough of them reaches the timeout.
