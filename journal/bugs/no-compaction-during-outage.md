# Overwrites got ENOSPC while one of six disks was down

An independent storage test, model-labelled, inferred this from the code. The simulator reproduced it with a file of 65% of the capacity, of which the five other disks hold 75%.

## Cause

The compactor never copied a region to a narrower stripe than it has. With six disks, one of them down, that excluded every region of 4 + 2.

## Fix

While a call waits for space, it does so if the copy has fewer rows.

A first test with random overwrites at 55% passed without the fix, presumably because whole rows died fast enough. The test now overwrites every second block, so that each row keeps live bytes.

## Cost

Such a region is copied again when the disk returns.

## Test

`SpaceLedgerTest.OverwritesContinueWhileADiskStaysDown`.
