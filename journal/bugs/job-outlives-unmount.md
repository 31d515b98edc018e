# A job wrote to the local disk after an unmount, or below an unprotected mount point

**Found by** a review of the known issues, model-labelled.

## Cause

A job with absolute paths has nothing open between two files. `umount` then succeeded, the daemon [cleared the immutable flag](../end-of-a-mount.md#the-bare-mount-point), and the job's next file went to the local disk.
The daemon also only warned if the directory had entries, if its file system had no such flag, or without `CAP_LINUX_IMMUTABLE`.

## Options

We looked for a protection that `rmdir` can still remove. These were judged by reasoning, and only the last two were built.

| Option | Verdict |
|---|---|
| Mode 0555 after the unmount | Stops no job of root. The manual's `mkdir` by root already stops all other users. |
| The append-only flag | Allows new entries, and forbids `rmdir`. |
| An encryption policy without its key | Needs a feature that the root file system usually lacks, and cannot be removed. |
| Remove the directory | `mkdir -p` creates it again, and the next mount fails. |
| A read-only mount below | `rmdir` gives EBUSY, a reboot removes it, and `mountpoint` takes it for the file system. Chosen where the flag is unavailable. |
| Keep the flag | Chosen. |

## Fix

The daemon never clears the flag. `gyrefs cluster down` and the removal of the package do. If it cannot set the flag, it mounts an empty, read-only tmpfs first.
It refuses a directory with entries: the flag would not protect their subdirectories, and the mount would hide what a job has left there. That check follows the node's join, beside the change of the flag,
so it also finds what a job has written while the node waited.

An independent test, model-labelled, found that a restart unmounted the dead mount of an earlier release, and only then refused the directory. Jobs went from ENOTCONN to the local disk.
So a directory below a dead mount is never refused, and gets the tmpfs if it has entries. `test_dead_mount_on_a_directory_with_entries_is_replaced` fails without that.

## Cost

- `umount DIR; rmdir DIR` gives EPERM until `chattr -i`. The manual of 0.5.0 allowed it after the daemon's exit. The expected failure for that `rmdir` beside another mount namespace is therefore deleted.
- A node whose mount point has entries does not mount until they are moved.

## What remains

No process of GyreFS knows the path before the first mount command, and a tmpfs does not outlast a reboot. A job can write to the directory until then, and the mount then fails with ENOTEMPTY.
A refused directory stays writable: a mistyped path such as `/home` must get no protection. A tmpfs that a new mount of its parent covers still counts as protection.

## Tests

In `test_immutable_mount_point.py`, these fail with the binary of `3aeb5b30`: `test_write_below_the_mount_point_fails_after_an_unmount`, `test_directory_with_entries_is_refused_and_stays_writable`,
`test_write_below_a_mount_point_without_the_flag_fails` and `test_local_cluster_restarts_and_stops_on_mount_points_without_the_flag`. They replace three tests of the earlier behaviour.
