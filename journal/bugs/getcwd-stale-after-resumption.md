# `getcwd` gives an old path after its node has resumed (open)

Found by an independent client test, model-labelled.

An independent core test, model-labelled, found the same: 20 s with 48,000 directories, and none with 160.

## Symptom

A node had created 30,000 directories. Its daemon was paused for about 6 s, and another node renamed the working directories of eight of its processes.
In 2 of 2 runs, `getcwd` gave an old path for up to 17 s after a successful write on that mount. With 51,000 directories, the links in `/proc` were stale for 33 s. Without the other directories, all paths were current at once.

## Cause

This follows from the code. `DirectoryTracker::renew_each_watch` checks the cached directories one at a time. `wait_for_renewal` delays requests for only 2 s, and afterwards checks early only a directory that gets a GETATTR.
`getcwd` sends no request. `check_entries` makes the same serial pass after the end of another member.

## Suggested fix

Check the working and open directories and their ancestors first, and serve requests only then. Fetch the attributes of the others in parallel batches.

## Test

`test_getcwd_is_current_after_the_resumption_of_a_node_with_many_directories` is an expected failure.
