# An ambiguous io_uring append was stored in a hole

**Superseded.** A write with a reused entry is now refused too: see [ambiguous io_uring writes](../ambiguous-io-uring-writes.md).

**Found by** the project's own limits. Another node extends a write-only file with `ftruncate`. An `RWF_APPEND` write has the data of a finished write at the old size, so its flags are unknown. It was stored at that size.

**Cause:** a write with unknown flags was refused only where it would replace data.

**Fix:** if an appending entry has the data of the request, its offset is the cached size, and the file is longer, it gets EINTR. The cached size is raised, so a repetition succeeds.

| Option, judged by reading | Why not |
|---|---|
| Append if the newest entry does | An older entry may still be waiting, and a guess may only refuse a call. |
| Refuse each unknown write at a stale size | It equals the write of a rank that fills its part of a shared file. |
| Also refuse if the file is shorter | Without the agent the cached size stays, so no repetition would succeed. |

The first fix (17a69e3) failed `test_finished_entry_of_an_older_ring_does_not_hide_a_newer_ring`, its mirror image: an overwrite beside a finished append in an idle queue.
So a process with several queues and both kinds of entry was not refused. [The counters of the queues](unused-queue-lets-append-into-hole.md) now tell the two apart.

**Cost:** such a write fetches the attributes. An overwrite at that offset also gets the EINTR, if its queue has an append of the same data to that file.

**Open:** with a reused entry or an untraceable caller, nothing tells the append from that rank's write, or from a sequential write that a truncation has overtaken. So no fix is possible that keeps those working.

**Tests:** `test_ambiguous_append_is_not_stored_in_a_hole` fails without the fix. `test_appends_and_sparse_writes_of_one_buffer_succeed_on_one_node` checks that a single node gets no new error.

## A concurrent `stat`

An independent test of that fix, model-labelled, still found 47 of 200 appends in the hole while another process called `stat`. Its reply raised the cached size after the kernel had chosen the offset, so the two differed.
The refusal now covers each offset that may have been the cached size. The cost above applies to all of those offsets. The tester's script now has no misplaced append, and
`test_ambiguous_append_is_not_stored_in_a_hole_during_stat` fails without the change.
