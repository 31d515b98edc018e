# Detection of disabled guards

## Problem

A model-labelled review disabled 35 guards of the protocol one at a time, and the tests missed 20, among them all four
lease checks. A repetition with each layer's unit tests, `fs_test` and 200 simulation seeds missed 23. The tests saw a
missing guard only if a random run hit its race, and a checker then saw the damage. The 30 bugs that tests could inject
were switched by a field of `Config`, so the product contained them.

## One switch, and none in the product

| Option | Cost | Result |
|---|---|---|
| Patch the source for each guard | A build for each, and patterns that go stale silently | Rejected |
| A function that the tests replace at link time | None | Rejected: the branches and names stay in the product |
| Switchable whenever `BUILD_TESTING` is on | None | Rejected: the system tests would run another binary than the one shipped, and `build/release/gyrefs` would differ by the last script that ran |
| Link-time optimization of `gyrefs`, to fold the switch | A slow link after each edit; not measured | Rejected |
| A second copy of nine libraries for the tests | About 280 of 880 CPU seconds of a full build | Chosen |

The switch is a global, not part of `Environment`, because `add_drift_margin` has no environment, and a field would have
remained in the product's `Config`.

## Assertions

An assertion that needs only the path beats one that needs the race. Three attempts show the difference.

- The first I3 assertion kept the sectors that undurable changes had vacated, and compared them with each copy target.
  That is the exact hazard, but it would need a free in the milliseconds before the copy. The final one records the selection
  of the target as if it were a change, and requires that to be durable. It fires on the first copy.
- The first I13 assertion read the shard's set of unreported members, and stayed silent without `rebuild_gate`: the same
  faulty decision also cleared the set. Members now leave the set only by their state in the view.
- I6 is about what a revoke could wait for, which a run rarely shows. A flag in the coroutine promise, inherited by each
  `co_await`, lets the waiting functions assert that they are not called at all. It is not inherited by spawned tasks.

Two obvious assertions were rejected because a legal fault triggers them.

- `has_lease()` before a reply: the process may pause between the guard and the assertion. The I7 assertions compare the
  time of the answer with the granted end of the lease instead, which no pause can lower.
- For I8, that no mapping replaces an extent by itself. After a loss beyond the fault tolerance, region numbers may be
  reused, and replay would then abort the leader at each start. The I8 assertions compare sequence numbers, so they are
  close to a restatement of their guards. So are those of I11, and the first two of I12.

The tests that prove that a *checker* sees a bug (`simulation_detects_*`, `InjectedBugTest`) turn the assertions off.
Otherwise an assertion would fire first, and a broken history checker would go unnoticed.

**Cost.** `simulate --forecast-nodes 100` under Cachegrind ran 2,764.4 million instructions with the assertions and their
records, and 2,759.4 million without: 0.18%. That run has no system calls and writes of 20 KB, so the share in a real
checkpoint is lower. It excludes two later assertions, one for each revoke and one for each call. Elapsed time was not
compared, since the noise of the busy machine was far above 1%.

## Delays at suspension points

A real event loop resumes coroutines in order, so a delay of one resumption is stricter than reality. It was chosen over
pauses of the whole process, which the simulator had, because it also finds code that is right only through that order.
The first guess was that much code would be. It was wrong: 6,000 seeds of the whole cluster, 400 of `cluster_test`, 150 of
`space_test` and 60 of `token_test` passed. Task starts are not delayed, because `TaskGroup` promises their order.

Delays together with short timeouts failed 4 of 3,000 seeds with a hang; two were traced to a lock. A lock request was
withdrawn only when its coroutine resumed after the deadline. If the call had failed and its caller had unlocked before
that, a grant was still accepted and never released. The arrival of the grant now decides (`late_lock_grant`).

Delays did not replace directed tests. `append_truncation`, `expelled_sender` and `undurable_size` each survived 300
seeds with delays, and a test of 15 to 25 lines detects each. A directed test also survives changes of the code that
shift the seeds: `silent_holder` was found at seed 23 at one commit, and by none of 400 seeds half an hour later.

## Guards that looked redundant

| Guard | Finding | Decision |
|---|---|---|
| `dirty_state_lease` | A fence needs every active member to apply the view that expels the holder, and `call_member` drops a reply from a member that its view has expelled. So a metanode that accepts the holder's answer has not let its recovery begin, or has lost its own lease, which it checks before it replies. | Deleted with the old size rounds |
| `late_effect` | It left a tenth of the timeout as a margin. | Replaced by `call_deadline` and the request leases |
| `metanode_lease`, `region_table_lease` | The same argument covers callers that use `call_member` and check their own lease. | Kept: the argument for the first row rests on it, and a server should not depend on its callers. The tests call the expelled server directly. |
| `old_token_server` | Token requests get new ids for a new server, so an old grant is ignored anyway. Lock requests keep their ids. | Kept; the test uses a lock |
| `renewal_fence_epoch` | Not needed for safety, since a fence waits for all members. Without it, a member that never applies the view blocks the fence for ever. | Kept |
| `widen_target_restart` | Repair would verify the restarted shard, but it sleeps until the next change of a disk, so the region stays degraded. | Kept |
| `expelled_sender` | Request leases cover an expelled sender, but a node that leaves is recovered within its request's lease. | Kept |
