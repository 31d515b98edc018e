# One end of a broken link keeps lapsing (open)

Found by an independent test of `e7e950c6`, model-labelled. Two of four nodes appended to 3 to 40 files, and only their link was broken. All 13 runs had 4 to 9 lapses, with calls of up to 40 s. In 6 of them, one node still lapsed every 25 s
at the end. No call failed. Before that commit, the same test ended with an expulsion and EIO.

The lapses went on after the role of each file had moved to a third node. The lapsing node then waited for the metanode of a directory, without any call. By inference, that is a request of its resumption, and the directory's role stays
because `yield_metanode_role` runs only on the node that has lapsed.

No fix was tried, and the repository has no test. The other end could offer all its roles.
