# A repair discarded data although its output was lost

Found by an independent test of the operator's tools, model-labelled. caab361 has it too. With its output on a full file system or a closed pipe, `fsck --repair` made every change and exited with 0.
That output is the only record of the removed names. `scrub --json` also exited with 0.

Nothing checked the result of `fflush`. Every command now fails after such an error, and a repair exits before the step that it could not print, as if it were interrupted.

Test: `test_repair_discards_nothing_if_its_output_cannot_be_written`.
