# A repair stalls beside a full, outdated disk

Found by an independent storage test, model-labelled. A small disk was [full and outdated](full-disk-catch-up.md), and a second of the three was down.
`gyrefs fsck --repair` joined the cluster, printed nothing more, and had not ended after 60 s or, in one run, 200 s. With all three disks it reports a clean file system.

Cause, by reading: a replica with deferred entries refuses `LIST`, because the listing would omit them. `try_list_keys` then waits for a majority without a deadline.

We added the keys of the deferred entries to each page of a listing. The repair still had not ended after 50 s, so that was not merged. The likely cause, not confirmed: it reads every inode,
each read first stores its deferred entry, and the log cannot hold them all.

## Fix

The check cannot finish in this state, so fsck now ends. It already polls the block servers. If a placement group has a disk with deferred entries and no majority of other disks that answer
for 16 s, it fails with ENOSPC and names the disks. The delay lets a catch-up or a restart finish.

A block server reports deferred entries for all its replicas together. So fsck also refuses if they belong to another group than that of the stopped disk. The same remedy applies.

Test: `test_repair_exits_beside_an_outdated_disk_that_is_full_of_live_data`, which times out without the fix.
