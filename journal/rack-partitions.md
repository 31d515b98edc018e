# A partition between the nodes is resolved in one decision

**Problem.** 20 of 60 nodes could not reach the other 40, while all reached the managers and block servers. The leader expelled them one every 3.25 s, from 13 s on, and they rejoined at once. Calls on the
larger side stalled for 47 to 55 s, and gave EIO in three of four runs. Each investigation drew eight new witnesses, so some verdicts went against the larger side.

## Finding the side

| Option | Objection |
|---|---|
| Investigate all reports about one member together | It finds only the nodes that have already needed that member, so the others stall the job later. |
| Every member probes 16 common members | With 700 nodes, 11,000 probes of 32 KiB. |
| Every member probes both ends. The side is those that reach only the loser. | If both ends are merely overloaded, probes fail at random, and healthy nodes form a "side". |
| **The same, and two random nodes. The side is the loser's connected component.** | 2,800 probes with 700 nodes. |

Under overload, the random links join everything into one component, and only one end is expelled, as before. `ConnectedNodesThatEachMissOneEndAreNotExpelled` checks that.
Counts from all members also make the verdict exact: sides of 11 and 13 nodes are told apart in every seed.

## Time

| Step | Before | Now |
|---|---|---|
| Keepalive timeout of a call | 3.2 to 4 s | The same |
| Probes of the reporter | 6.4 s | 3.2 s, because that timeout counts as two failed probes |
| Investigation | 3.2 s | 1.6 s for a partition, and 3.2 s for a single link |

The cost is that a link between two members may now fail for about 8 s, and no longer for 11 s.

My first version dropped the 3.2 s for single links too. `EndThatDiesJustBeforeTheDecisionIsLeftToItsLease` then failed in all 10 seeds, because the healthy end was expelled
before the other one died. No single death resolves a partition, so only that case skips the wait.

## Rejoining

A node of the smaller side that rejoins can become a relay, a watcher or a metanode, and stalls the larger side again. The existing delay for failing nodes ends at 32 s, so the job would
lose 8 s in each 40. The leader therefore asks three random nodes to connect to the node's address before it admits it. That applies only if the other side has at least two nodes:
with one link between two nodes, a hold would keep one of them out for good.

## Result

One run of 130 s with 60 mounts, at a load average of 57 on 32 cores: all 20 nodes were expelled together after 8.4 s. The longest call on the other 40 took 8.3 s, none failed, and none of them was expelled.

## Limits

- A node that reaches both sides joins them into one component. The smaller side is then expelled one node at a time.
- Several racks that are cut off from each other take one decision each.
- A new leader does not know who was held, so the partition costs another 8 s.
- The address probe is a small message, so it passes a link that drops only large packets.
