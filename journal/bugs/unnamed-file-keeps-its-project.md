# An `O_TMPFILE` file cannot be linked after a change of its project (open)

Found in release 0.5.0 by an independent test of the features, model-labelled.

The file was open during `project create` or `project remove`. Afterwards, `linkat` into its own directory gave EXDEV. Such a file also took 5 MiB in a project with a limit of 1 MiB.

## Cause

This is from reading the code. `ProjectScanner` finds inodes only through directory entries, so the file keeps its old project, and `check_project_boundary` refuses the link.

## Suggested fix

No fix was tried. Store the directory of the creation in a linkable inode. Let the first link assign the target's project, with credit, if that directory now belongs to it.

## Test

`test_unnamed_file_can_be_linked_after_its_directory_becomes_a_project` is an expected failure.
