# A working directory keeps its old path long after a resumption (open)

Found by an independent core test, model-labelled, on release 0.5.0 with default settings.

A node had 48,000 directories in its kernel's cache, and lapsed while another node renamed the working directories of eight of its processes. After the resumption it listed the new names,
but `/proc/PID/cwd`, which has the result of `getcwd`, kept old paths for a further 20 s. With 160 cached directories, they were right at once. The manual allows the old path only while the node is out of the cluster.

## Cause, from the code

`DirectoryTracker::renew_each_watch` checks every cached directory in series, and `wait_for_renewal` admits calls after 2 s. Only a directory that a call uses is checked earlier, and `getcwd` sends no request.

## Suggested fix

Check the working directories of all processes, the open directories and the ancestors of both first, and admit calls after those. Check the others concurrently, or drop their unused entries.

Test: `test_working_directory_has_its_new_path_after_a_resumption` in `tests/system/known_issues/test_known_issues_core.py`.
