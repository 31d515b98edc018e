# The project scan locks the directories of all links of a file at once (open)

An independent operator test, model-labelled, found it.

## How it showed

Each directory of a tree has a hard link to one file. One node uses the tree, and another runs `gyrefs project create`. The machine was busy in all runs.

| Directories | Longest stall | Result |
|---|---|---|
| 60,000 with symbolic links instead | 0.1 s | Success |
| 20,000 | 9 s | Success |
| 60,000 | 22 s | The scanning node completes no revoke in 20 s and lapses, so the command fails (2 of 2 runs). |

## Cause, from reading

`ProjectScanner::assign_linked_file` passes the directories of all links to one `InodeOwner::take_over`. That acquires their tokens and opens their objects one at a time, and keeps every pin until the end.

## Suggested fix

Verify the links in bounded steps. Record the file's link count and change time first, and let the last transaction lock only the file and check that both are unchanged.

Test: `test_project_scan_of_a_file_with_many_links_blocks_no_directory`, an expected failure.
