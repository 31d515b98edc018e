# The cached size stayed too high after a truncation through another node id

**Found by** an independent test of appends, model-labelled. On a mount with appenders and calls of `link`, `utime` or `chmod`, FIONREAD gave 341,000 after a truncation had
returned, for a file of at most 46,000 bytes. `0cf21e9c` has it too.

## Cause

The reply to an append raises the cached size from the append's earlier offset, so a correction lasts only [under the inode lock](append-cut-after-remote-truncation.md#an-append-in-progress).
Only the other nodes made that correction. The truncating node relied on the inode lock that its own call holds, but that lock belongs to one node id.

A LINK, or a lookup that races with an append, gives the file a new id while its cached size is too high. The appenders keep the old id, and `truncate` finds the new one.

**Wrong guess:** the report blamed another node's truncation. With all truncations on the affected mount, a run of 25 s had 400 wrong answers in 61,798 checks. With all on the four other mounts it had 0 in 63,064.

| Call on the old id | Before the fix |
|---|---|
| FIONREAD, and `statx` with `AT_STATX_DONT_SYNC` | The old size plus the later appends |
| The position after an append | The same: 333,000 for a file of at most 57,000 bytes |
| An append under `RLIMIT_FSIZE` | EFBIG in 198 of 200 rounds beside `dd bs=1`, with the earlier size at the limit. With the fix, 0 of 200. |
| `fstat`, `SEEK_END`, `sendfile` | Exact in 200, 200 and 100 rounds of that load |
| Mappings and io_uring reads | Not run. A size that is too high still causes a READ, and a page READ waits for the correction. |

## Fix

`KernelCache::finish_local_truncation` runs the correction under the inode lock for every other id, before the reply to a truncating SETATTR, or to a CREATE that has truncated an existing file.
Two such truncations do not wait for each other, because a pending SETATTR ends the wait.

**Cost:** the path of an append is unchanged, and so is a SETATTR of a file with one id. With several ids, a truncation waits for their writes in progress, for at most 2 s in all.

## Tests

| Test | Without the fix | With it |
|---|---|---|
| `TruncationThroughNewerIdTest.ReturnsOnlyAfterTheAppendCannotRestoreTheEarlierSize` | Fails with `synchronize_readers` in place of the new call | Passes |
| `test_local_truncation_lowers_the_size_of_an_appender_with_another_node_id` | 3 of 3 runs fail | 6 of 6 pass |
| The tester's load, with all truncations on that mount | 400 wrong answers | 0 in 175,928 checks and 24,532 positions |

The first version of the system test passed without the fix: a lookup corrects the size and keeps the id, and so does the GETATTR with which `link` checks the permissions. The kernel omits that for a file with `S_ISUID`.

No test covers the call for a CREATE, which needs a race for the name.

## Open

- The file gets a new id although the agent works. That is harmless for sizes now, but has [the other effects of a new id](../../docs/internals/fuse.md#node-ids).
  See `test_descriptor_keeps_its_path_after_a_remote_truncation_and_a_link`.
- With a `sendfile` loop on each mount, that load made only 175 to 462 appends in 20 s instead of about 8,000, on a loaded machine. The slowest truncation took 2.4 to 5.4 s in three runs before the fix, and 2.6 and 6.2 s after it. The cause was not traced.

## A stall that the fix has added

An independent test of the fix, model-labelled, appended through the old id while another process truncated the new one, and a third read that with `sendfile` or a mapping. Truncations then stalled for 0.5 to 2.1 s:
7 in 8 s at worst, against 143 before the fix. From the code, the SETATTR waits for the append, the append for a page READ, and that READ for the SETATTR, until a timeout.
If the limit of 2 s ends the wait, the cached size can stay too high, as in 2 checks against 226 before. The fix stays, because the wrong size was worse, and both need a second node id. The stall has no test.
