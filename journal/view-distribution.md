# Distributing views and renewing leases

## Problem

Each of up to 2,000 members needs its lease renewed and each new view within milliseconds, and the leader needs an
acknowledgement of each expulsion before it can fence. An idle cluster should cost little. A view grows with the member
count, so sending each view to each member during a mass join costs the cube of that count.

## Options

| Option | Assessment |
|---|---|
| Views ride on periodic renewals | A view and its acknowledgement each wait for a renewal, which adds up to 4 s to every fence. Not built. |
| The leader calls each member | A second connection for each member, and retry state for each in the leader. Not built. |
| A renewal, and a separate long poll for views | Two requests in each interval. Not built. |
| One long poll that renews, acknowledges and waits | Chosen. |

The lease counts from the send, so a poll that is held for 2 s leaves at least 6 s of a 10 s lease when the leader dies.
That covers a failover, which takes at most 3.9 s. A member with less than half of its lease left asks not to be held.

Replies carry deltas. Commits are at least 50 µs per member apart, which limits the leader to 20,000 replies per second and
makes concurrent joins share commits.

A renewal that does not acknowledge the newest expulsion is refused. Otherwise a holder whose requests arrive but whose
replies are lost would keep its lease in the leader's table, never acknowledge, and block fencing forever.

## Measurements

Simulator, one run each, one node starting every millisecond. The times are virtual and include no CPU time.

| Nodes | All joined | Commits | Leave to `kFenced` | Leader's power loss to `kFenced` | Idle events per node and second |
|---|---|---|---|---|---|
| 700 | 0.92 s | 93 | 40 ms | 3.4 s | 10.3 |
| 2,000 | 2.21 s | 116 | 120 ms | 3.8 s | 10.1 |
