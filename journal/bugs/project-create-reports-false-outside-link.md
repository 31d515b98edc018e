# `project create` reports an outside link that does not exist (open)

Found in release 0.5.0 by an independent test of the features, model-labelled.

A program made 20 hard links a second within a tree of 1,500 directories. All 15 commands failed with "has a hard link outside the directory", and succeeded once the program had stopped.

## Cause

This is from reading the code. `ProjectScanner::check_entries` compares the links that one walk has seen with a later link count. Each of the three walks forgets the earlier links, and the command fails if each has any incomplete file.

## Suggested fix

No fix was tried. Keep the links of earlier walks. Refuse only for a file that is incomplete in two successive walks with an unchanged change time.

## Test

`test_project_is_created_while_files_are_linked_within_its_tree` is an expected failure.
