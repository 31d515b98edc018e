# A replaced disk of a full, upgraded file system was not rebuilt completely

Found by an independent storage test, model-labelled. `caab361` filled both the data and the metadata areas until ENOSPC. After the upgrade, one disk was replaced by
a zeroed one. Up to 1.7 MiB stayed in the repair backlog, with reduced redundancy, and `disk replace` kept waiting. `caab361` fails alike.

A catch-up that filled the log to 61 units raised the page quota for all resident entries. The log of the replacement then ended at a level that depended on the
timing: 3.4 MB in the traced run, where its peers had 4.0 MB. Its pages took 590 KB more than theirs, and the earlier release had left no reserve for the last shard.
By reading, it could also end above 53 units, at which a disk refuses every new shard.

The catch-up of a replacement now raises the quota from 50 units of permanent bytes on, and only by what brings the log back to 47. Calls fill the logs of the peers to between 42 and 47.

| Option | Verdict |
|---|---|
| Compact the pages of the replacement | The first guess. The pages were as dense as those of the peers, but held more entries. |
| The leader grants the quota of the peers | A catch-up at a cold start ends before there is a leader. |
| Smaller steps, still from 61 units on | The log would mostly end above 53 units. |
| The new rule for every merge | Built first. By reading, anti-entropy could then take the work area of a full disk. A failed test was blamed on that, wrongly. |

Cost: without a leader, the log of a replacement stays nearly full until the first grant.

Test: `test_replacement_in_a_full_upgraded_cluster_finishes`.

## Pages in flight counted twice

A developer, model-labelled, saw that case fail again in 6 of 16 runs on a loaded machine. It failed exactly when the pages of the replacement had more sectors than
those of its peers, by 3 to 99.

The new quota was the used sectors plus the excess of the log. During an eviction, both include the pages that are being written, so each entry that arrived then
raised the quota again. The sum now starts from the pages in the index. All of 16 runs then passed, with at least 85 sectors to spare.
