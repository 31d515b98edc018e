# A repair could delete pages of the region table

Inferred by an independent test of the operator's tools, model-labelled, and then reproduced in the simulator with a page that the test writes itself.

A checkpoint writes its pages before its root block. The leader still changes the region table while no node is mounted, for example when a disk returns
and takes its trims. A check that listed such a page and then read the old root block reported a leak, and a repair would have deleted the page.

A check was repeated after a change of the table only if the table looked damaged. It is now also repeated if any block looks leaked. Repeating it after
every change was rejected: a check of a clean file system would then not end while trims are sent.

Test: `FsckTest.PageOfARegionTableCheckpointInProgressIsNoLeak`.
