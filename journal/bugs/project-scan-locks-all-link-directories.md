# The project scan locks the directories of all links of a file at once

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

## Fix

The scan counts the links under one directory lock at a time. The last transaction locks only the file, and checks that its link count and its new `link_version` are those from before the count.

Two simpler designs were rejected unbuilt. The change time cannot stand in for `link_version`: a file that is being written would never be assigned. And the version alone is not enough, because it counts only
changes that leave several names: after an unlink of the second name, a rename could take the first out of the tree unseen. So the link count must be unchanged too.

Test: `ProjectTest.LinkThatMovesDuringTheCountOfTheLinksIsRefused`. Its rename waits for ever if the count holds the other locks, and it detects the absence of the guard `project_link_version`.
