# Each new leader waited for a silent node's whole invalidation time

Found by an independent test of the fixes, model-labelled, with default settings. It is new with the [invalidation time](../invalidation-time.md).

## Symptom

A node had mapped 512 MiB of a file that it had open 3,500 times, which gave it the maximal invalidation time. Its daemon and supervisor were killed, and the leader was restarted after 15, 30 and 45 s.
A survivor's write failed with EIO after 55 s, in 2 of 2 runs. It took 21 s without the restarts, and 4 s with a mapping of 4 MiB or with release 0.5.0.

A silent node also delays the fence of every other member. With three such nodes paused 19 s apart, a write to a file of the first took 40 s, against 4 s with release 0.5.0.

## Cause

This follows from the code. `LeaseTable::add_member` assumes a fresh lease in each term, and `get_invalidation_end` adds the whole time to it. The assertion in `base/timeouts.h` counts that time once.

## Fix

Once the lease has ended, the leader refuses renewals, and commits the rest of the wait each second with a reserved version. A later term renews no such lease, and waits only for that rest.
Committing the elapsed time alone would be unsafe, because a renewal that the next leader knows nothing of could follow it.

## Cost

A node that returns within its invalidation time now lapses and resumes, as in release 0.5.0. Each change of the leader repeats up to 1 s of the wait.

## The delay of other fences

A fence waited for the acknowledgement of every active member, and a silent node stays active during its invalidation time.

| Option | Verdict |
|---|---|
| Exempt each member without a lease | It could still log a fenced node's request, for up to 17 s after the recovery of that node. |
| Expel it at once, and delay only its recovery | Notices of sizes and names omit an expelled node, whose mappings would then be stale. |
| **Omit it from the fence tables once the rest of its wait is committed, and exempt it when they are applied** | Chosen. No term renews its lease, so it answers nothing, and it can store nothing. |

That costs one more fence table for each such node.

## Tests

`test_write_outlasts_restarts_of_the_leader_behind_a_silent_node` was an expected failure. `InvalidationTimeTest.NextLeadersWaitOnlyForTheRestOfTheGrantedTime` fails without the guard `remaining_invalidation_time`.
`SilentNodeDelaysNoFenceOfAnotherMember` fails without either of the guards `fence_beside_silent_member` and `silent_member_disk_fence`. `simulate --invalidation-times` covers both with random faults.
