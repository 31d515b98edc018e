# The metanode behind a broken or flapping link

## One broken link between two nodes

**Problem.** The leader's verdict made one end lapse. That node joined again, but its resumption needs the metanode, which was the other end. So it lapsed every 10 s, and was expelled after 30 s.

| Option | Result |
|---|---|
| A third node forwards the calls | Not built. Every kind of call between nodes would need it, with the sender's identity. |
| The cut-off node asks a third one to take the role | Not built. After the death of a metanode, 700 nodes would do so at once. |
| The two ends lapse in turn, so that the role becomes free | Alone it gained nothing: 6 lapses and an expulsion in 70 s. The other end took the role each time. |
| **That, and the other end waits 0.5 s before it takes the role** | 2 lapses in 70 s, and no failed call on 12 simulated nodes |

I had expected the role to go to any of the 11 other users. But the cut-off node is already between two attempts when the view arrives, and the others start their retry delay only then.
It now waits if its connections had failed for longer than a dead node stays a member, so the loss of a machine costs no more than before.

Only four verdicts alternate. Further ones would raise the join delay of both nodes to 32 s, which is an expulsion.

If only those two used the file, one of them was still expelled. So if no third node has the role after the 0.5 s, the cut-off node now offers it to a third node. Only a node whose connections have failed for longer than a lease does so, and only if at most 8 others have opened the inode,
which answers the objection in the table. The third node keeps the role for 10 min, because its rules would soon return it to a user. That adds a round trip to the requests of a file whose link is repaired earlier.
A first version made the offer only for a free role, and took four lapses instead of two: the former metanode resumed within 0.1 s, and took the role again.
`BrokenLinkTest` fails without the guard `broken_link_offer`, and without `broken_link_hold`.

A cluster of only two nodes still expels one. A truncation or `chmod` takes the role back, which costs two further lapses.

## A metanode whose link flaps

**Problem.** A link that is down and up for 1 s in turn ends no lease, and shows in no load. The job had 0.17 of its rate.

| Signal | Objection |
|---|---|
| Late lease renewals | A slow leader makes all of them late, and would move the roles of a healthy job. |
| The latency that the users see | A saturated metanode has it too. |
| **A late renewal, no request, and an unanswered ping together, twice in 30 s** | Chosen. It counts as a delay of 250 ms, so the rules for a slow metanode move the role. |

The former metanode then is a [flapping watcher](slow-watchers.md), which costs another 2 s of stalls.

| Run | Share of the rate in the first 10 s | Afterwards |
|---|---|---|
| 12 simulated nodes, one seed | 0.51 | 0.84, including the flapping node's own writes |
| 12 mounts on a busy machine, `checkpoint_faults.py flap-metanode`, one run of 30 s | 0.23 | 1.3, because the other load changed |

## A slow link

The metanode named a watcher after 32 slow answers, which took 4 to 9 s. Nine of them over 2 s now suffice. 12 mounts ran `slow-link` for 20 s, alternately, on a busy machine:

| | Seconds at under a third of the rate | Share of the rate |
|---|---|---|
| Before | 9, 6, 3 | 0.47, 0.54, 0.78 |
| After | 6, 4, 4 | 0.73, 0.64, 0.66 |

The gain is within the noise, and **the target of 0.8 is missed** for a fault of 20 s. The rate is full afterwards. We infer that each answer below 50 ms restarts the count, and that the notice waits in the queue of that link.

With writes of 4 to 64 KiB, the link added under 50 ms, and the job kept 0.20 of its rate for the whole fault. A limit relative to the other watchers would find that.
It was not tried: on saturated links, it would put healthy nodes under the [marker](size-marker.md).
