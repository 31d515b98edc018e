# A further request of a write was stored as another call's append

**Found by** an independent client test, model-labelled, without a fault. Both calls reported success.

- One `io_submit` had a 2 MiB write and a 2 MiB `RWF_APPEND` write that both began with 1 MiB of zeros. The second half of the write was lost, and the append was stored twice.
- The last page of an io_uring write equalled the buffer of a finished append, and was appended in place of being stored at its offset.

## Cause

The daemon looked for the submissions whose *first* request fits. An append fits every offset, so it was the only candidate for a further request of the other write.

Two more forms came from reading, and the new tests reproduced both:

- An append of libaio that equalled a write at the end of the file was executed request by request. Its second request was then taken for its first.
- The addresses of a thread's io_uring queues were cached, and read again only if no entry fitted. A finished entry of an older queue thus hid the entry of a newer one.

## Fix

Every write of which the request may be a further one competes, and the data decides. If it does not, the flags are unknown, and the write cannot overwrite data at the cached size.
A libaio append that would have to be split gets EMSGSIZE. The cache of the queue addresses is gone.

| Option | Why not |
|---|---|
| Never use an iocb whose buffer differs from the request, as the report proposed | It does not help if the bytes are equal, and an append from a changing buffer would lose its flag. |
| Let earlier reads compete too | Reads have no data that decides, so overlapping reads of one `io_submit` would lose their atomicity. Their bytes were right. |
| Read the addresses again only for an append | An older entry can also hide the offset -1, or the entries that a continuation is confused with. |
| Also compare the device of an entry's descriptor | overlayfs reports another one. The entry of another file only adds a candidate, which makes the flags unknown at worst; no wrong result was constructed. |

Each inspected io_uring request now reads `/proc/TID/maps`, which takes time in proportion to the mappings of the process.

**Tests:** the first four of `test_write_placement.py`, which fail without the fix.
