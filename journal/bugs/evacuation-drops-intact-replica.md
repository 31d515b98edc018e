# The automatic rebuild dropped the only current replica

Found by an independent test of the operator's tools, model-labelled. With `f = 1`, one disk had missed writes, a second came back empty, and the third was
stopped, intact, for 80 s. After its return, 16 to 22 of 140 synced files gave EIO. Without the missed writes, only a false report of a loss remained.

After 60 s the leader moved the slot of the stopped disk. The target went on without its unreachable source once all other peers had reported, although they
were no complete majority. It recorded a loss, the move finished, and the source dropped the set when it returned.

The target now waits for a source that does not answer, unless `f + 1` peers are complete. A check before the start of the move was rejected as the fix,
because a peer can be wiped after it. The same rule covers `disk remove` of a dead disk.

Cost: that group stalls until the source returns, where it used to resume with a loss after 60 s. More than `f` groups are then impaired. The target's log names
the source, and starting that block server on a zeroed disk accepts the loss.

Test: `EvacuationTest` in `fs_test`.
