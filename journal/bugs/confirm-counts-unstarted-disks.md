# `disk confirm` counts an added disk that has never started (open)

Found by an independent test of that command, model-labelled. With `f` = 1, one missing disk and one that was added with `--no-wait` and never started, it refused with "2 failure groups", and advised a repair (2 of 2 runs).

By reading, `check_confirmation` counts every silent entry of the disk table. Without a leader, it does not know that the added disk holds nothing. No fix was tried, and the repository has no test.
