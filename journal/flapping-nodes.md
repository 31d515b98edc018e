# A node that keeps failing

## Problem

With one node in a crash loop, a `stat` on another node took 78 s. A restarted daemon joined at once, took tokens and metanode
roles, and died again. The delay after a second expulsion was a variable of the daemon, which each crash reset.

## Measurement

One local cluster with default settings, for 400 s, on a busy machine. A node writes a shared file and changes a directory, is
killed 1 s after its mount, and restarts 1 s later. Another node calls `stat` and `rename` there. The stalled share is the time
that it spends in calls of more than 1 s.

| Version | Healthy nodes | Stalled | In the second half | Longest call | Mounts of the crashing node | Leader terms |
|---|---|---|---|---|---|---|
| Delay in the daemon | 1 | 99% | 99% | 55 s, EIO | 146 | 34 |
| Delay in the daemon | 3 | 98% | 99% | 31 s | 194 | 2 |
| Delay in the leader | 1 | 99% | 99% | 55 s, EIO | 54 | Not counted |
| The same, and the isolation rule | 1 | 18% | 13% | 12.1 s | 8 | 1 |
| The same, and the isolation rule | 3 | 18% | 14% | 12.1 s | 8 | 1 |

The third row was run twice, the first three times, and the others once. Each crash here costs the whole lease.

## The wrong guess

The delay alone passed its simulated tests, which had two healthy nodes, and gained nothing on real processes with one. The
leader hands over its role when most nodes are silent, and it counted incarnations: two dead ones of the same node outnumbered the
healthy node. So a failover came every 11 s. Each new term renewed the dead leases and forgot the failures, and no recovery ever
finished. That loop was also the main cause of the first row.

Now a silent incarnation does not count if its successor has asked to join, or in its first 20 s after a failed predecessor.
Exempting every node with a history was simpler, but after a crash of the whole cluster it would have disabled the rule for a minute.

## Options

| Option | Verdict |
|---|---|
| A file on the node with its last crashes | Rejected. Nodes have no local state, and a container loses it. |
| A join expels the predecessor at once | Rejected. Two mounts may share a name, and a refused connection does not prove that the kernel's caches are empty. |
| Count expulsions only | Rejected. The first comes 10.6 s after the crash, when five more incarnations have joined and died. |
| Count at the join, and probe the active predecessors | Chosen. The second restart is already delayed. Live mounts with the same name answer the probe, and mounts that die together count once. |
| Keep the counts in the cluster record | Rejected. Forgetting needs a commit, and repeated power losses of the whole cluster would delay every node. A failover now costs a few more stalls. |

## The limit of 80 s

The stalled share tends to 10.6 / (10.6 + delay), which is 12% at the limit. A higher limit would lower that, but a repaired node
would wait longer than the 120 s for which `gyrefs cluster start` waits. Of 1,500 simulated fault runs, 140 had a delayed join,
and all recovered within their 60 s.
