# A plain io_uring overwrite gets EINTR after a remote rewrite (open)

Found by an independent test of e9e0aaa, model-labelled. It is a regression of that commit: 24 of 24 runs fail, and none before it. A node uses a file and closes it.
Another node truncates it, the first opens it with `O_WRONLY`, and the other writes it. The first io_uring overwrite then fails, although its queue entry is intact.

By reading, `max_append_offset` stays at the old size while the file is closed. The fast path of `inspect_transfer` leaves `is_append` unknown, so the write may not replace data.

No fix was tried. Left to try: skip that fast path for a write that may be an overtaken append, and lower `max_append_offset` at the first writable open.
e9e0aaa stays, because the old bug overwrote confirmed data. In one run without `CAP_DAC_READ_SEARCH`, an overwrite with a reused entry above the truncated size also got EINTR.

Test: `test_overwrite_succeeds_after_a_remote_rewrite_of_a_closed_file`.
