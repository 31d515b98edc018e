# SIGBUS in the last page of a growing file after repeated pauses of the daemon (open)

In an independent test of the kernel adapter, model-labelled, three processes read a private mapping while another node overwrote and extended the file. Their daemon was
stopped 11 times for 2.2 to 6 s, at intervals of 1.7 s, so it was expelled and rejoined. In 7 of 8 runs a reader got SIGBUS, always in the last page, and before
`operation_timeout`. Runs with 1 to 6 pauses, or without the extension, did not show it.

No fix was tried, and the first report did not establish the cause. `page_truncation_timeout_count` was 2 or 3 in failing runs. A hypothesis: after the rejoin, the removal of the size marker
blocks on the page of a READ, and the next pause outlasts `kMarkerRemovalTimeout` or the deadline in `read_checked_pages`.

Test: `test_mapping_of_a_growing_file_outlasts_repeated_pauses_of_its_daemon` is an expected failure that runs only with `--runxfail`, because it takes over 60 s. It has not been seen
to fail: it passed its one run, as another rewrite of the original script did 4 times. In the original, one reader also called `sendfile` after each access.

## Cause, as far as confirmed

We read the counters after three more runs of the original script. Both runs with SIGBUS had one `probe_raise_waits_for_truncation` and one `page_truncation_timeout_count`. The third had neither.
None had `truncated_page_read_count` or `blocking_page_read_count`, which rules out the last deadline in `read_checked_pages`, and `fail_reads`.

So a thread had lowered the cached size and waited for the locked last page. The file is never truncated, so we infer that it was the agent, in the removal of the marker. `wait_for_page_truncation` delays the next raise for
only `kMarkerRemovalTimeout`, which is 2 s, and each pause was longer. By reading, the READ then gets appended bytes that the agent would zero, and fails with EINTR. No failed READ was logged to confirm that last step.

`KernelCacheTest.StalledPageFaultThatBlocksTheRemovalOfAMarkerSucceeds` is an expected failure that shows this sequence with a model of the kernel and a READ of 3 s.

## Fix for pauses

The three waits that use `kMarkerRemovalTimeout` now count twenty sleeps of 100 ms, so a pause of any length counts as one. `PageFaultThatBlocksTheRemovalOfAMarkerOutlastsAPauseOfTheDaemon` fails without that.
The fix is verified on the model only, because no test of the repository has shown the bug on a mount.

## Left

A READ that takes 2 s for another reason, such as a slow disk or a slow rejoin, still fails, and the expected failure stays. The timeout cannot be removed: that READ may wait for a token whose holder waits for this raise.
Returning the bytes in place of the error would show zeros in the mapping.
