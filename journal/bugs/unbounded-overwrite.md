# One write over a fragmented range was an unbounded transaction

Found by reading, in an independent stress test, model-labelled.

`overwrite_block_map` read and erased every stored entry under a write in one transaction, with the inode locked. Its memory, its log record and its time grew with the number of
entries: 7,000 one-byte writes and one overwrite gave one transaction of 7,000 removals. With millions, it could outlast the metanode's lease, and the replay would repeat it on the next one. That
end was inferred, and not run.

`WriteApplier` now gives up a transaction that would replace more than 4,096 entries, plus two for each new one. It removes the old entries in transactions of 2,048, and then applies the
batch. No new state is stored: the writer keeps its token until the batch is applied, and after its death the record is replayed before the token is free.

Counting the entries before each batch would have read the block map twice for every overwrite. The failed attempt costs only the rare large one 4,096 reads.

`LargeOverwriteTest` counts the steps, and crashes the metanode between two.

A review had also suspected that such a transaction could overrun a full disk log. That was tried on three full disks of 64 MiB, with one hole over many one-byte mappings. This
version removed 120,000 in 59 steps and 0.6 s. `caab361` removed 260,000 in 3 s, so the overrun was not reproduced there either.
