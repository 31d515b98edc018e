# A write-only descriptor relied on the size watch of another descriptor

Found by an independent test of [the earlier fix](inherited-descriptor-stale-size.md), model-labelled.

## Symptom

- Two nodes held one exclusive lock at `SEEK_END`, in 6 of 2,634 rounds, while a third process opened and closed the file.
- An append under `ulimit -f` was cut after a remote truncation, if a reader had had the file open during the earlier appends.

## Cause

The daemon trusted the kernel's size whenever the node had a reader. An open counts as a reader before it has corrected that size, and the kernel may have resolved
`SEEK_END` before the open. A limited writer got no watcher of its own beside a reader, so its watch ended with that reader.

## Fix

Only the descriptor of the request counts. The same test was wrong for the size fetch after a grant, and for an untraceable locker. The watch of a limited writer [was undone](limited-appender-killed-by-marker.md) afterwards.

By reading, one race remains: the first range lock of an untraceable program on an inherited write-only descriptor is checked against the cached size when the daemon handles it.
An open or `stat` on that node may have corrected the size since the kernel used it. Without the caller's `l_whence`, only a refusal of every such first lock would be exact.

## Cost

A write-only descriptor now pays the same beside a reader as without one: an inspection for each `fcntl` lock call, and a size fetch for each grant.

## Test

`test_lock_relative_to_the_end_is_exact_while_another_process_opens_the_file` in `tests/system/test_write_only_sizes.py`. It needs a race to fail.
