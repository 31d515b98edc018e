# What the first fixes of 0.6.0 cost

`5e99bc4a` alternated with `89df5246` three times, after one warm-up of each, on an idle machine with 32 cores. Each cluster had 6 block servers in memory and default settings, and every byte was verified.
The commands are those of [the manual](../docs/performance.md#the-forecast), and `--ranks-per-mount 128` on 8 mounts. The figures are in the order of the runs.

| Measure | `5e99bc4a` | `89df5246` |
|---|---|---|
| Checkpoint, 16 mounts, MB/s | 3,883; 4,079; 3,949 | 3,681; 3,410; 3,898 |
| Its terrain read | 7,757; 7,910; 6,501 | 7,149; 6,676; 6,964 |
| Checkpoint, 2 mounts x 16 ranks | 2,340; 2,311; 2,465 | 2,599; 2,383; 2,605 |
| Checkpoint, 8 mounts x 128 ranks | 3,202; 3,004; 3,440 | 3,563; 3,282; 3,433 |
| Records of 47,008 bytes | 162; 126; 170 | 169; 163; 158 |
| Writes of 250 bytes, 22 mounts x 32 ranks | 16; 14; 13 | 16; 15; 15 |
| `tar -x` of `src` and `docs`, ms | 4,157; 4,738; 4,429 | 4,456; 5,258; 5,279 |
| `rm -r` of `src`, ms | 3,063; 2,841; 2,648 | 2,410; 2,883; 2,836 |

The checkpoint of 16 mounts was slower in each pair, by 1 to 16%, and the extraction by 7 to 19%. The ranges overlap, but both may be real. The extraction probably pays for the
[retention of new files](retention-of-new-files.md), and for the later move of a directory's role. The fixes were not timed one by one, and the commits after `89df5246` not at all.

## The later fixes

`3aeb5b30` alternated with `e4b723ef` in the same way, on another machine, whose processors often waited for their host. The 8 x 128 ranks ran beside 8 idle mounts. The fixes were not timed one by one.

| Measure | `3aeb5b30` | `e4b723ef` |
|---|---|---|
| Checkpoint, 16 mounts, MB/s | 2,235; 2,453; 2,665 | 2,876; 2,557; 2,720 |
| Its terrain read | 4,673; 4,238; 4,417 | 5,432; 4,951; 4,930 |
| Checkpoint, 8 mounts x 128 ranks | 2,514; 2,388; 2,431 | 2,630; 2,462; 2,530 |
| Records of 47,008 bytes | 136; 120; 138 | 163; 144; 120 |
| `tar -x`, ms | 4,013; 5,701; 4,355 | 4,251; 4,528; 4,407 |

No cost shows within that noise.

## All changes up to `9999ca21`

`5e99bc4a` alternated with `9999ca21` on an idle machine. The runs with 2 and 4 mounts used the cluster of 16.

| Measure | `5e99bc4a` | `9999ca21` |
|---|---|---|
| Checkpoint, 16 mounts, MB/s | 3,703; 3,765; 3,787 | 3,588; 3,557; 3,664 |
| Its terrain read | 7,038; 7,230; 7,039 | 6,969; 6,987; 6,337 |
| Checkpoint, 2 mounts x 16 ranks | 2,623; 2,731; 2,642 | 2,389; 2,363; 2,537 |
| 4 mounts x 128 ranks, with a barrier | 2,586; 2,612; 2,558 | 2,529; 2,458; 2,626 |
| Records of 47,008 bytes | 161; 161; 167 | 162; 158; 160 |
| `tar -x`, ms | 3,553; 3,825; 3,512 | 3,760; 3,762; 3,875 |
| Appends a second, 700 mounts | 46,233; 45,783; 44,554 | 44,145; 46,107; 46,484 |

**The checkpoint of 16 mounts is 3 to 6% slower than in 0.5.0, and that of 2 mounts 4 to 13%, in every pair.** The first was already slower at `89df5246`. The cause is not established.
