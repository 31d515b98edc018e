# The cluster manager's lease

## Problem

Survivors may stall for 15 s after the loss of any process, and a member's lease is 10 s. When the cluster manager
dies, a successor must be elected, and the dead process's own member, which serves token shards and the region table,
must be expelled. `kExpelled` promises that the member's lease has ended. A first start and a start after a clean
shutdown should take about a second.

## The lease of a manager's member

| Option | Result |
|---|---|
| The same 10 s lease as a node | The successor does not know when that lease was last renewed, so it waits 3.5 s for the votes and then 10.6 s. By arithmetic that leaves under 1 s of the budget, and the predecessor cannot be expelled in the commit that names the successor. Not built. |
| A short lease for the leader only | A manager holds a long lease when it becomes leader, and the commit that names it may succeed without its knowledge. It would have to give up the long lease before each campaign, through a call to its own member. A restarted follower would still wait 10.6 s for its old incarnation. Not built. |
| Every manager's lease ends with the leader's own | Chosen. When a successor has the votes, no manager has a lease. |

The cost is that the surviving managers have no lease for a moment during a failover: 0.97 s to 1.57 s, median 1.06 s.
A short lease does not mean a quick expulsion. A silent follower still gets 10 s, so that CPU load expels nobody.

## Votes after a restart of a block server

Votes are in memory, because a durable vote would cost a sync on each replica twice a second.

| Option | Result |
|---|---|
| No vote for one period after a start, except on the first boot | Every restart waits 3.5 s, also after a clean shutdown. A restart of a majority ends the term, and any manager may win the next. A disk that is rolled back to its formatted state claims a first boot. Not built. |
| A restarted block server reads the record, and votes at once if it has no owner | The first idea for a quick start, and wrong. The server votes for D, restarts, reads no owner, and votes for C, which commits. D then uses its older majority to expel C's member, whose lease is valid. Found by reasoning. |
| Vote at once, but mark the vote as uncertain | Chosen. Replacing an owner needs certain votes that were acquired *after* the Paxos reserve. An owner may use uncertain votes once a *later* write has succeeded, which proves that no such reserve has happened. |

Both orderings are needed. With the votes before the reserve, an owner can confirm uncertain votes between its
successor's two steps, and both then have a lease. With uncertainty removed (`forget_vote`), the random fault test finds a
violation. `BlockServer::is_first_boot` is not used.

## Measurements

Simulator, default settings, 6 block servers, `f` = 2, 3 managers, 3 nodes, 100 seeds each. The times are virtual, from
a power loss to `kFenced`.

| Lost | Minimum | Median | Maximum |
|---|---|---|---|
| Node | 8.7 s | 9.7 s | 10.7 s |
| Follower | 9.3 s | 9.6 s | 9.9 s |
| Leader | 3.3 s | 3.6 s | 3.9 s |
| Leader and node (time for the node) | 14.0 s | 14.3 s | 14.6 s |

A fresh cluster of 3 block servers is ready in 0.28 s. 3,600 random fault runs with clock rates of ±3% found no violation.
