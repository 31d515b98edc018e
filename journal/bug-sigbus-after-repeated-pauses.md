# SIGBUS in the last page of a growing file after repeated pauses of the daemon (open)

In an independent test of the kernel adapter, model-labelled, three processes read a private mapping while another node overwrote and extended the file. Their daemon was
stopped 11 times for 2.2 to 6 s, at intervals of 1.7 s, so it was expelled and rejoined. In 7 of 8 runs a reader got SIGBUS, always in the last page, and before
`operation_timeout`. Runs with 1 to 6 pauses, or without the extension, did not show it.

The cause is not established, and no fix was tried. `page_truncation_timeout_count` was 2 or 3 in failing runs. A hypothesis: after the rejoin, the removal of the size marker
blocks on the page of a READ, and the next pause outlasts `kMarkerRemovalTimeout` or the deadline in `read_checked_pages`.

Test: `test_mapping_of_a_growing_file_outlasts_repeated_pauses_of_its_daemon` is an expected failure that runs only with `--runxfail`, because it takes over 60 s. It has not been seen
to fail: it passed its one run, as another rewrite of the original script did 4 times. In the original, one reader also called `sendfile` after each access.
