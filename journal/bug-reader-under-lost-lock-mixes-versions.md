# A reader under a lost lock mixes two versions of a file

Found by an independent test, model-labelled. It is open, and `caab361` has it too.

## Symptom and cause

`flock -s lock cat data` ran while its node was expelled, and another node rewrote the file under the exclusive lock. `cat` returned 1 MiB of old and 15 MiB of new bytes, and exited with 0.
Its descriptor was read-only and had no lock, so `FileReopener` reopened it. Only changes are checked for a lost lock of an ancestor.

## Attempts

| Option | Verdict |
|---|---|
| Check each thread's first READ of a reopened file like a change | Built. `cat` got EIO in both variants of the tester's script, and unrelated readers continued. But it also refuses an unchanged file, which `caab361` documents as readable, and failed `test_descriptors_that_can_write_or_have_lost_a_lock_fail`. Withdrawn. |
| The same, only if `content_time` has changed since the open | Not built, for lack of time. It is the next to try. The comparison must follow each read, because the next holder can write after the reopening. |
| Refuse new descriptors too | Not built. A copy of several files needs it, but the holder could not even load a module from the mount, and `test_holder_changes_nothing_until_it_closes_the_lost_lock` requires that read. |

None covers mappings and `sendfile`, whose cached pages all processes share.

## Test

The expected failure is `test_holder_of_a_lost_lock_reads_no_later_version`.
