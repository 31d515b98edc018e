# False expulsions, and a leader that no node hears

The fixes of sections 1 to 3 are merged.

## 1. A series of unmounts expelled nodes with a long round trip

Each departure raises the fence epoch, and `renew_member` refused every renewal with an older epoch. With 120 unmounts 70 ms apart, d6fd493 expelled all three nodes that had a round trip of 200 ms.
Safety does not need the refusal, because a fence waits for the acknowledgement of every member. It only removes a member that receives no replies.

| Option | Result |
|---|---|
| Refuse only for fences older than a bound | Not built. It adds a timer, and delays each such removal by that bound. |
| Commit departures once per renewal interval | Not built. It delays unmounts, and fails for a longer round trip. |
| Grant the lease if the member's epoch has advanced since its last renewal | Chosen. No expulsion in three rounds of 120 unmounts. |

`renew_disk` has the same refusal and is unchanged: a fence does not wait for a block server without a lease, so I2 depends on it. By reading, a slow block server can lose its lease in such a series. That was not tested.

## 2. A leader whose replies reached no node kept its role

`is_isolated` counts only nodes that had a renewal granted in the term, and the standby managers' reports counted only nodes that had never reached the term.
A node whose first renewal arrived, was refused for its old epoch, and lost its reply was in neither set. A request now excludes a node from the reports only for the isolation timeout.
`NewLeaderWhoseRepliesReachNoNodeGivesUpItsRole` fails in 10 of 10 seeds without that, and passes in all with it. It matches the description of seed 19009127, which was not traced.
Counting a node only once it has acknowledged the term's epoch was rejected by reading: nodes that have just joined would cause a handover during a large start.
`caller_server_names_` still means "has ever reached the term", so block servers may have the same gap.

## 3. A start of 700 mounts expelled idle nodes

The first guess was the mount call and the BPF filter. Each row is one start of 700 mounts on eight cores of a busy machine.

| Change | Expulsions |
|---|---|
| The mount on a worker thread, and the filter before the join | 67 |
| Also `leave_freezable_cgroups` on a worker thread | 0 |

| Step in the second start | Median | Maximum |
|---|---|---|
| `leave_freezable_cgroups` | 1,619 ms | 6,895 ms |
| Constructor of the session | 17 ms | 298 ms |
| Start of the supervisor | 4 ms | 234 ms |
| Start of the agent launcher | 3 ms | 214 ms |

The cgroup change was not measured alone, so the other two may be unnecessary. Its first form let the mount serve calls before its supervisor had left the freezable cgroups, where a freeze
stops both, and the kernel can keep stale caches. The mount now reads no request until the move has finished.

Alternating starts of 700 mounts on eight cores, at load averages of 125 to 340, expelled 79, 58 and 96 nodes before, and none in three starts afterwards. They took 8 to 10 s with both. No test in the repository covers it.

## 4. An outage of the uplink (not started)

No code was written. If silence is not counted for up to `operation_timeout` (55 s), the death of most nodes leaves less than 1 s of P5's 60 s for fencing and recovery after the 4.25 s lease. The leader needs a shorter bound, or evidence that the nodes are dead.
