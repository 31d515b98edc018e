# The update of a moved directory gave up silently

A model-labelled reading of the code found it. `DirectoryTracker::update_entry` repeated a failed attempt only until one base period after its start, and never after EIO. The remote rename then returned,
and `getcwd` gave the old path until some process looked up the new one. A kernel lock or a stopped agent can use up that period in the first attempt, so one conflict sufficed.

The period now starts with the first failure. An update that still fails with a conflict, EIO or ENOMEM is repeated every 2 s in the background, for as long as the kernel has the directory.
Delaying the notice for that long would let one unreadable directory block all renames of shared directories. So after such a failure, the rename can still return before `getcwd` is right.

The repetition is the only cost. `test_directory_update_retries.py` stops the agent for 9 s and kills it, which left the old path before. The repetition in the background has no test.
