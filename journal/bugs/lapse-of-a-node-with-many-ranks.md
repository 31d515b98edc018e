# One short lapse stalled 128 ranks for 49 s, and killed some with SIGBUS

Found by independent tests of the clients and of large clusters, model-labelled. The ranks mapped one file, and their daemon was paused for 6 s.
8 ranks continued after 0.5 s and 32 after 23 s. From 64 on, the READ of a page got EIO at its timeout.

`FileReopener` fetched the attributes and invalidated the pages once for each descriptor, in series. Each invalidation gave the READ that waited for this
job a grace period, which doubles up to 1 s.

The job now [refreshes each inode once](../refresh-after-a-lapse.md), and checks its handles concurrently, without a message. Each job has its own event,
so the end of one no longer wakes the requests of all other inodes.

Test: `test_every_operation_outlasts_two_lapses`, with 528 descriptors of one mapped file. On 5e99bc4a, its rank `read_mapping` dies of SIGBUS.
