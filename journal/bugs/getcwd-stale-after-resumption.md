# `getcwd` gave an old path after its node had resumed

Found by an independent client test, model-labelled.

An independent core test, model-labelled, found the same: 20 s with 48,000 directories, and none with 160.

## Symptom

A node had created 30,000 directories. Its daemon was paused for about 6 s, and another node renamed the working directories of eight of its processes.
In 2 of 2 runs, `getcwd` gave an old path for up to 17 s after a successful write on that mount. With 51,000 directories, the links in `/proc` were stale for 33 s. Without the other directories, all paths were current at once.

## Cause

This follows from the code. `DirectoryTracker::renew_each_watch` checks the cached directories one at a time. `wait_for_renewal` delays requests for only 2 s, and afterwards checks early only a directory that gets a GETATTR.
`getcwd` sends no request. `check_entries` makes the same serial pass after the end of another member.

## Fix

Only the correction of an entry needs kernel locks and `update_mutex_`. The comparison needs neither, so `find_outdated_entries` makes it for 256 directories at a time, with one lookup in place of a query and a lookup.
The renewal and the check after the end of a member both use it. Requests wait for the comparison, and then for as long as each correction ends within 2 s.

A scan of `/proc` for the working and open directories was not built. It cannot see the processes outside the daemon's namespace, or the paths of open files without reading every descriptor.

## Cost and remainder

After a resumption, calls with a path wait for the comparison. The wait ends after a quarter of `operation_timeout`, so that no call fails for it. With so many directories that the comparison takes longer, `getcwd` is stale until it ends.
After the end of a member, each node has up to 256 lookups in flight instead of one.

## Test

`test_getcwd_is_current_after_the_resumption_of_a_node_with_many_directories` fails with `3aeb5b30`. It sets a long `operation_timeout`, so that it does not depend on the speed of the comparison.
