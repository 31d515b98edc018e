# Retention of a new file until its open

`open(O_CREAT)` is a creation at the directory's metanode, followed by an open on the calling node. Nothing kept the inode alive between the two, so a stall of 500 ms let another node
remove it and the cleaner delete it. The call then [created the name again](bugs/committed-change-repeated.md).

| Option | Verdict |
|---|---|
| Fail the open with EIO | Correct, but a lapse should be only a stall. It remains the result after an expulsion. |
| Open a new unnamed file in its place | Its inode number and its contents can differ from what other nodes have seen. |
| The metanode pins the open token until the creator has it | The pin is lost with the metanode. |
| The inode names its creator, and the cleaner asks that node | It changes the format, and adds a message to each deletion. |
| The creator chooses the inode number, and pins its token first | A repeated request then names an inode that may exist. `InodeOwner::take_over` acquires the role of a new inode outside the token order, which is safe only while no other node knows its number. The metanode could not prefetch that token either. |
| **The metanode sends the number to the creator, which pins the token** | Chosen. Each attempt has a fresh number, as before. |
| **Each reply offers the number for the sender's next creation** | Added after the measurement below. The metanode gives an offered number to only one attempt. |

Without an offer, a creation at a remote metanode gets one more round trip between the two nodes, before the directory is locked. The request for the claim and the open token only moves from after the commit to before it.
A local metanode prefetches the open token four creations ahead. A creator that stalls during that round trip delays other creations of the same name until its lapse.

## Cost

Creations per second with `O_CREAT | O_EXCL`, on four mounts of one machine with 32 cores. Each series alternates with release 0.5.0. The load average was 78 to 135, so only large differences count.

| Version | One node, its own directory | Four nodes, one directory |
|---|---|---|
| Release 0.5.0 | 743, 807, 961 | 754, 727, 700 |
| Without offers | 759, 790, 773 | 536, 544, 550 |
| Release 0.5.0 | 888, 709, 688 | 649, 602, 691 |
| With offers | 731, 632, 833 | 608, 615, 649 |

We had expected one more round trip to be negligible. It cost a quarter, because the kernel sends a mount's creations in a directory one at a time. The first two creations of a node in each directory still pay it.
