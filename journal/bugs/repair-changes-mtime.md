# A repair changed the modification time of a damaged file

Found by an independent test of the operator's tools, model-labelled. After `fsck --repair` of a file with a lost row, its modification time was that of
the repair, so a restore that skips newer files would skip it.

The repair copied the readable rest of a lost row with an ordinary write. The first fix set the previous time again after each copied range. A second
independent test, model-labelled, interrupted the repair between the two steps, in 4 of 20 runs with random damage. The next repair then kept the new time.

Storing every copy as inline data changes no time, but was rejected, since a large loss would fill the metadata areas. The copy is now logged with the time 0
(`WriteMode::kRelocate`), which the metanode and recovery already take for no modification. That needs no second step, and has no cost.

Tests: `LostRowRepairTest.KeepsTheModificationTime` and `KeepsTheModificationTimeIfItIsKilled`.
