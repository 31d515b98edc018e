# Two wrong sizes after a split write

**Found by** an independent client test, model-labelled, as leads: the first was seen once in 45 rounds, and the second came from reading.

| Result | Cause | Fix |
|---|---|---|
| After a remote truncation during a split append, `lseek(SEEK_END)` kept returning the end of the append, and `stat` gave 0. | The first request commits the whole call, but each further one recorded that end under the size generation of its own arrival. | `CommittedWrite` keeps the generation of the commit. |
| A write across 2 GiB without `O_LARGEFILE` returned a short count, but was stored whole. | The daemon copied the length in the registers, and applied only `RLIMIT_FSIZE`. | It also applies the kernel's limit for such a descriptor. |

The first did not show in 6 overlaps of the two calls alone. With an `fstat` on the appending node after the truncation, it showed in 2 of 6.

**Tests:** `test_truncation_during_a_split_append_is_not_undone_in_the_cached_size`, which needs that race to fail, and `test_write_without_large_file_support_ends_below_2_gib`.
