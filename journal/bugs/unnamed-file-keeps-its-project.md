# An `O_TMPFILE` file cannot be linked after a change of its project

Found in release 0.5.0 by an independent test of the features, model-labelled.

The file was open during `project create` or `project remove`. Afterwards, `linkat` into its own directory gave EXDEV. Such a file also took 5 MiB in a project with a limit of 1 MiB.

## Cause

`ProjectScanner` finds inodes only through directory entries, so the file keeps its old project, and `check_project_boundary` refuses the link.

## Fix

The inode stores the directory of its creation as `parent`. Its first link gives it the project of the target, if that directory has the same one. That takes no credit, like the scan itself, and until then the file counts toward its earlier project.

## Test

`ProjectTest.UnnamedFileFollowsTheDirectoryOfItsCreation`
