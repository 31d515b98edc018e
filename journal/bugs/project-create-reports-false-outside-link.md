# `project create` reports an outside link that does not exist

Found in release 0.5.0 by an independent test of the features, model-labelled.

A program made 20 hard links a second within a tree of 1,500 directories. All 15 commands failed with "has a hard link outside the directory", and succeeded once the program had stopped.

## Cause

`ProjectScanner::check_entries` compares the links that one walk has seen with a later link count. Each of the three walks forgets the earlier links, and the command fails if each has any incomplete file.

## Fix

The check refuses only a file that is incomplete in all three walks. A file with an outside link that appears meanwhile is still refused by the assignment, whose set of unassigned files cannot grow.
A program that keeps adding and removing links of one file can still fail all three walks.

## Test

`ProjectTest.ScanSucceedsWhileNewFilesAreLinkedWithinTheTree`
