# A manager that started during a lapse deferred all lock calls

A known issue of release 0.5.0, with an expected failure.

A lapsed node cannot send its lock intents to a new manager. That manager therefore deferred every lock request of its shards until the lapse had ended: 30 s, and 85 s if most nodes were silent.

| Option | Verdict |
|---|---|
| Copy the intents from another manager | A new manager mostly gets shards because no other has survived. |
| Commit each intent to the cluster record | A commit for each first lock of a file |
| Commit a summary together with the lapse | Unsafe: the leader's lock server can confirm an intent until its own view has that commit. |
| **Each manager has a filter committed once its view shows the lapse** | Chosen. It confirms no further intent then. |

Cost: a commit for each lapse and manager, and 9 bytes for a lapsed member in the cluster record. A record without them reads as before.

## Left

- There is no filter if every manager fails before the lapse is recorded, and that of a node with locks on many files matches most others.
- The locks of dead nodes stay held for 85 s if most nodes are dead. The leader cannot tell that from an outage of the network, which is promised to expel nobody for that long. A bound of 60 s would weaken that promise, so it was not made.

## Tests

`LapseTest.ManagerThatJoinsDuringALapseDefersOnlyTheLockedFiles` fails without the guard `lock_filter`. `test_lock_after_the_restart_of_a_manager_waits_for_no_unrelated_lapse` was the expected failure.
