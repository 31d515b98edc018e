# An append was cut after another node had truncated the file

**Found by** an independent client test, model-labelled: a rotated log lost the end of a record under `ulimit -f`.

## Cause

`generic_write_checks` compares `RLIMIT_FSIZE` with the cached size before any request, and only nodes with a reader heard of a truncation.

## Fix

| Option | Result |
|---|---|
| A writer with a limit watches | [Undone](limited-appender-killed-by-marker.md): a watcher gets the size marker. |
| A watcher without the marker | Not built. A limit can be set after the open, so every appender would have to watch, and each append to a shared log would be announced to all of them. |
| Report only truncations | Chosen. Only a size that is too high cuts an append, and only a truncation causes one. |

A truncation that shortens the file sends its size to the holders of the writer token, and waits for them. A node that has the file open for writing lowers its kernel's size.
It does not watch, so it gets no marker. The same stale size misplaced an io_uring write with `RWF_APPEND` whose flags were ambiguous, which another test found.

**Cost:** such a truncation asks the token server for the holders, and calls each of them. A holder that does not answer delays it until its expulsion.

## An append in progress

The reply to an append raises the cached size to that append's own end, which derives from the old size. So a correction lasts only if it falls between two appends.
Under `dd bs=100` on a loaded machine, before this fix, that took up to 0.25 s in 12 runs, with `O_RDWR` too. The notice alone does not change that.

So the node repeats the correction before it answers the notice, while it withholds the reply to the agent's REMOVEXATTR, which holds the inode lock. An announcement could not wait for that lock,
because the append may wait for the announcement. The notice can, because the truncating node holds only its own kernel's inode lock by then. Two truncating nodes would wait for each other, so a pending SETATTR ends the wait.

EINTR for the append in progress was rejected, because it would fail `echo >> log` during a rotation.

**Cost:** two more agent commands on each writing node. The truncation waits for a write in progress, for at most 2 s.
`test_continuous_appender_gets_no_sigxfsz_after_a_remote_truncation` fails without this, for both access modes.

## Open

After those 2 s the correction runs in the background. An `open` that races with the truncation can miss the notice.

## Without `CAP_DAC_READ_SEARCH`

An independent test of the fixes, model-labelled, found the bug for an idle writer too, because the agent cannot open the node id.
The first fix had a further agent that finds the file in `/proc/TID/fd` of the opener and the last writer, and calls `fstat`. The daemon treats that GETATTR like one of an application, so it lowers no upper bound, and a missed descriptor does no harm.
A lookup by path was rejected by reading: it would miss a renamed file, and one that has got a new id.

**Cost:** with two such nodes that both append and truncate, the median truncation took 14 ms in place of 7 ms, in one run each on a loaded machine.
`test_append_after_a_remote_truncation_is_not_cut_without_cap_dac_read_search` fails without the fix, and the tester's script passes with it.

**Open:** no fix is possible for an untraceable writer of a file without a usable path, because no notification lowers a size. For one with a path, the lookup is left to try.
So is a search of all processes after the opener has exited. The `fstat` excluded nodes with readers, because there it would zero a page that a READ may hold.
See `test_append_after_a_remote_truncation_is_not_cut_without_the_agent`.

**A second appender:** a later independent test, model-labelled, added a second local appender, and 94 of 100 appends were compared with the old size. `caab361` has 100 of 100. By reading, the kernel drops the reply to the `fstat`,
or the reply to an append in progress restores the size. We built a loop of up to 16 rounds of `fstat`, a wait for the inode lock through `/proc`, and a check of the cached size. 5 of 100 appends still failed in one run,
and a stalled write would block that agent for all files, so it was dropped.

**The fix for the reader and the second appender** replaces the `fstat`. `name_to_handle_at` needs no capability, and shows which node id a descriptor has. During a remote truncation, the agents
open that node through `/proc/TID/fd` instead of `open_by_handle_at`, so the ordinary correction runs under the inode lock. Each command checks the node id again, and fails with EPERM as before if the descriptor
has been closed. A pin keeps the marker away meanwhile, because no agent could remove it later. `test_append_beside_a_second_appender_is_not_cut_without_the_agent` and
`test_append_of_a_reader_after_a_remote_truncation_is_not_cut_without_cap_dac_read_search` fail without it.

**Cost:** such a truncation now waits for a write in progress, as with the capability. With an appender on each of two nodes, a loop with 20 ms of sleep made 303 to 358 truncations in 12 s, against 414 to 433, on a loaded machine.

**Tried for readers of pages, and left out.** With two `sendfile` loops on open descriptors beside those appenders, the lowered size must be raised after each append. That raise has no agent, and fails the READs that block it.

| Build, two runs of 12 s | Appends | `sendfile` calls with EIO |
|---|---|---|
| Before | 4,749 and 5,649 | 7 and 11 |
| The correction for all nodes | 177 and 336 | 145 and 298 |

So a node id that has had a page READ is excluded while it has a reader. See `test_append_beside_a_page_reader_is_not_cut_without_the_agent`.
With the capability, that load with a reopening after every 20 calls made truncations of up to 3.1 s before this change, and 2.2 s after it. The cause was not traced.

**Tried for the untraceable writer:** a `stat` by path after the truncation returned 5,000, but the open descriptor kept the cached size 1,048,575, in 2 of 2 runs. A lookup gives a file whose cached size is too high a new id, and so does not reach the open one.

## Test

`tests/system/test_limited_appends.py`. Its first version appended through `printf`, and passed without the fix, because that program's `fstat` refreshes the size.

## One inspection for each descriptor

An independent test, model-labelled, measured 270 to 370 ms for a truncation beside 800 write-only descriptors on another node, against 6 ms before a0b182c. The daemon searched the opener for a ring once for each descriptor.
It now reuses a negative result within one truncation. Test: `test_remote_truncation_does_not_inspect_an_opener_for_each_descriptor` in `tests/system/test_write_only_sizes.py`
