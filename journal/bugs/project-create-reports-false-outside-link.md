# `project create` reports an outside link that does not exist

Found in release 0.5.0 by an independent test of the features, model-labelled.

A program made 20 hard links a second within a tree of 1,500 directories. All 15 commands failed with "has a hard link outside the directory", and succeeded once the program had stopped.

## Cause

`ProjectScanner::check_entries` compares the links that one walk has seen with a later link count. Each of the three walks forgets the earlier links, and the command fails if each has any incomplete file.

## Fix

The check refuses only a file that is incomplete in all three walks. A file with an outside link that appears meanwhile is still refused by the assignment, whose set of unassigned files cannot grow.
A program that keeps adding and removing links of one file can still fail all three walks.

The test then found a second bug: the scan never ended beside one program that created files without a pause. It read a directory until a read was empty, and each visit gave that program the time for another entry.
It now leaves a directory after a read that has reached the end, unless an unassigned entry of that read has been renamed. Programs that add over 32 entries during each visit can still keep it in their directory.

## Test

`ProjectTest.ScanSucceedsWhileNewFilesAreLinkedWithinTheTree`
