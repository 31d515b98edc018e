# `..` missed renames after a rejoin

Found by an independent test of the client, model-labelled. `caab361` has it too. A node with 20,000 cached directories was expelled and rejoined. For up to 15.8 s it missed 8 of 8 renames, and created `../result` in the old parent.

The node renewed one watch at a time, and calls waited for at most 2 s. That timeout exists because the move of an entry can need a kernel lock that the caller holds.

A watch needs no such lock. The watches are now renewed first, 256 at a time, and each use of a path waits for them until its own timeout. A directory whose entry has not been checked yet is checked at its first GETATTR,
which precedes `..`. Only that step keeps the 2 s, so a caller behind a kernel lock can still get the old parent. `getcwd` sends no request, and shows a rename from the time of the expulsion only after the check.

The cost is a wait after a rejoin that grows with the number of cached directories. It includes the recovery of a dead node that holds one of their tokens for writing.

`test_node_with_many_directories_misses_no_move_after_its_expulsion` fails without the fix. The script of the find then missed 0 of 8 renames.
