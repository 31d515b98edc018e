# A reader under a lost lock mixes two versions of a file

Found by an independent test, model-labelled. It is fixed for `read`. `caab361` has it too.

## Symptom and cause

`flock -s lock cat data` ran while its node was expelled, and another node rewrote the file under the exclusive lock. `cat` returned 1 MiB of old and 15 MiB of new bytes, and exited with 0.
Its descriptor was read-only and had no lock, so `FileReopener` reopened it. Only changes are checked for a lost lock of an ancestor.

## Attempts

| Option | Verdict |
|---|---|
| Check each thread's first READ of a reopened file like a change | Built. `cat` got EIO in both variants of the tester's script, and unrelated readers continued. But it also refuses an unchanged file, which `caab361` documents as readable, and failed `test_descriptors_that_can_write_or_have_lost_a_lock_fail`. Withdrawn. |
| The same, only if `content_time` has changed since the open | Not built. It misses a descriptor that is opened after the change. |
| The same, since the loss | Not built. A paused or dead daemon does not know that time, and a bound close to it would depend on exact clocks. |
| Refuse new descriptors too | Not built. A copy of several files needs it, but the holder could not even load a module from the mount, and `test_holder_changes_nothing_until_it_closes_the_lost_lock` requires that read. |
| **Refuse any descriptor, if `content_time` follows the grant** | Chosen. Modules and other unchanged files stay readable. The comparison follows each read, because the next holder can write at any time. |

The first version failed `test_expelled_holder_cannot_write_under_its_lost_lock`, which reads the locked file after a new request has got EAGAIN. That error shows the loss, so it now exempts its descriptor.

## Cost

While the mount has a lost lock, a `read` also gets the attributes of its file. If that has changed since the grant, each thread is inspected once for each open.
The holder cannot read what it has itself written under the lock, until it closes the locked descriptor.
The rule for a gap in the fork records, and the fallback to the user id, do not apply to reads, because they include unrelated programs.

## Left

- Mappings and `sendfile` use cached pages that all processes share. Once another process has read a page, no request reaches the daemon, so it cannot refuse one.
- The next holder can rename a file from before the grant, or its directory. `change_time` would cover only the first, and would refuse an unchanged file after `chmod` or `link`.

## Tests

`test_holder_of_a_lost_lock_reads_no_later_version`, `test_only_the_holder_of_a_lost_lock_is_refused_the_read_of_a_changed_file` and `test_holder_of_a_lost_lock_reads_a_changed_file_under_a_new_lock`
in `tests/system/test_lost_locks.py` failed without the fix. The expected failure is `test_holder_of_a_lost_lock_gets_no_later_version_from_pages_or_a_rename`.
