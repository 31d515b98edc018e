# A plain io_uring overwrite got EINTR after a remote rewrite

**Found by** an independent test of e9e0aaa, model-labelled. It was a regression of that commit, which no release has: 24 of 24 runs failed, and none before it. A node uses a file and closes it.
Another node truncates it, the first opens it with `O_WRONLY`, and the other writes it. The first io_uring overwrite then failed, although its queue entry was intact.

**Cause:** the lookup lowers the upper bound of the cached size, but only a node with a writer lowers `max_append_offset` after a truncation. So each offset up to the old size could be that of an overtaken append.
The fast path of `match_ring_entries` then left `is_append` unknown, and the write could not replace data.

**Fix:** such a write skips that fast path, which is enough for an intact entry. For a reused one, a writable open lowers `max_append_offset` if the node id has no other writer, because no append can then be in progress.
The agent first reads the kernel's size, since the reply to a WRITE of the thread id 0 may have raised it above the upper bound.

**Cost:** one agent command at the first writable open after a remote truncation.

**Test:** the three cases of `test_overwrite_succeeds_after_a_remote_rewrite_of_a_closed_file` fail without the fix. Its first version wrote adjacent records, and the second one still got EINTR:
that is the [known issue](overwrite-refused-after-remote-rewrite.md) of a reused entry at the cached size.
The tester's script passes in 24 of 24 runs, and the four scripts whose appends had overwritten data around a truncation still pass.
