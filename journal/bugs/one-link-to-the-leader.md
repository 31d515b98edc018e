# One broken link to the leader ended a job

A node that reached every process except the leader was expelled, so its writable descriptors failed, and with them a job of 700 ranks. A lapse alone only delays that by 30 s.

| Option | Objection |
|---|---|
| A standby manager relays the renewals | The node also needs the leader for regions and for a share of the token shards, so its calls would still stall. |
| Hand the role over before the node's lease ends | The election takes 2.1 s of the 4 s, so a link that fails for 2 s would cause a failover. |
| **Hand it over once a standby manager reports a lapsed node** | Every node sees one failover. |

The report and the handover existed for the case of most nodes, so the change is one condition. The successor expels the previous leader's member, which moves its token shards, and the node resumes.
The rule that a manager hands over at most once in 80 s bounds the cost of a node with changing links.

With three managers, a node that reaches only one of them can still be expelled, because it needs the token shards of the other. That follows from the code.

**Test:** `LapseTest.NodeThatLosesOnlyItsLinkToTheLeaderResumesUnderAnotherOne`. It replaces the expected failure `NodeThatLosesOnlyItsLinkToTheLeaderStaysAMember`, which required the same incarnation.
