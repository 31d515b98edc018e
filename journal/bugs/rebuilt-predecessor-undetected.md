# The return of a rebuilt disk after its replacement went unnoticed

Found by an independent storage test, model-labelled, as a regression of 27533ff. A disk that had once been rebuilt was replaced, and a peer stopped within 4 s of that
second rebuild. A later start with the previous disk and that peer served old files.

The peer had only the record that the replacement sent while it was incomplete, whose `rebuild_boot_number` was 0. The previous disk took it for one from before its own rebuild.
A peer now stores the boot of an incomplete replica as a rebuild. Relaying the number through clients was rejected, because the peer may stop before the first write.

Cost, by reading: a replaced server that is itself incomplete, and reaches a peer with an outdated file, can again make its replacement log a rollback and repeat its catch-up.

Test: `RebuiltPredecessorOfAReplacementPreventsAMajority`.
