# Simulator seeds that stall for 60 s

Found by a run of 17,000 new seeds. A change of the code changes what a seed does, so all were diagnosed on 2e09b61. A temporary build recorded the source location
and time of each `co_await` in the promise, and printed the stack of every suspended coroutine at given times. That does not change the events of a seed.

| Seed | Cause |
|---|---|
| 14301161 `--change-disks`, 14001816 | [No block server has the table of a committed split](no-leader-after-unpublished-split.md). Fixed. |
| 14004942 | [A new term ignores the block servers that it cannot reach](isolated-leader-without-reporters.md). Fixed. |
| 14401439 `--fill-metadata` | [Writes wait for compactions that all fail](writes-wait-for-failing-moves.md). Fixed. |
| 14500527 `--lasting-slow-disk` | [A direct write waits for two write-backs](direct-write-waits-for-slow-write-backs.md). Fixed. |
| 14100841 `--delays` | Open, see below |

The first fault of five seeds began soon after the start of the cluster. That was a wrong lead: no cause needs a new cluster.

## The open seed

node-0 cannot reach one block server, which is up for the leader. One operation of its workload writes until ENOSPC. Its calls succeed for 40.5 s, and the other
disks are then full. `df` still shows the space of all disks, so the last call waits for the reclamation deadline, and returns after 31.9 s.

No call exceeds the 60 s of P5. `run_lasting_fault` applies that limit to each call after a disk fault, but to the whole operation after a partition of a block server.
With the limit on calls, the seed passes. The check was not changed, because that would weaken a fault test.

The only change of the system that shortens the operation is an earlier ENOSPC. It was not made: the write is within the free space of `df`, and succeeds if the link is repaired during the wait.

Test: `known_issue_seed_14100841` in `tests/simulation/CMakeLists.txt`, which is skipped on a violation, and passes otherwise.

## Later seeds

These are all failures of 10,000 further seeds before the fixes, and of 2,400 on 870d9fe. Each fails both before and after the fixes.

| Seed | Cause |
|---|---|
| 15600277 `--wide-stripes`, 17300459 `--fill-metadata` | That of the open seed. The longest call takes 35.4 s, and both pass with the limit on calls. |
| 15600375 `--wide-stripes` | An error of the fault injector, see the review below. A 13th disk changes the shape from 7 + 3 to 4 + 2. `lose_tolerated_disks` still assumes three parity shards, and destroys three failure groups with `fault_tolerance = 2`. One region has shards on all three, and reads stall. |

## Review by a second developer

The fault injector was wrong. `docs/durability.md` says that an added disk can return new data to 4 + 2, so a third lost group is outside the fault model.
It now spares the data-only disk once a region with only `fault_tolerance` parity shards has been reserved. All other runs lose the same disks as before.

The limit on whole operations demands more than P5, because an operation has any number of calls. It stays, because a limit on calls would be less strict.

A change of the system was tried and undone. Once a node had not reached a disk that is up for four base periods, each write waited only one base period, unless the data mover was recovering space.
Seed 17300459 then passed, but 14100841 still failed, and the cause of that was not found. A unit test with one partitioned link wrote all of `df`
even without the change, so it did not reproduce the ENOSPC.

## A second attempt

A temporary build logged each refusal and each request for reclamation. Both seeds wait for the same deadline, but for different reasons.

| Seed | Log |
|---|---|
| 14100841 | From 40 s on, a write needs 458,759 bytes, and the reachable disks have less. `create_regions` makes such a write wait for the missing disk. Its request for reclamation names only 1 byte, so no reply says that the disks are full. |
| 17300459 | No node reaches the disk, and `df` is 0. Each write of 1,500 bytes waits for 32 s, and its last attempt then succeeds. One operation has 24 of them. |

The trial ended the wait after one request for reclamation, once a disk had been unreachable for four base periods, unless the reply said that the data mover was recovering space.

| Seed | Result |
|---|---|
| 14100841 | It passes. The last attempt of the write is refused at 44 s. |
| 17300459 | It still fails. One write is refused from 55 s to 87 s. We infer that the replies reported a recovery, and did not trace that. |

It was undone. It passes one seed by returning ENOSPC to a write that is within `df`, and that now succeeds if the disk returns within 32 s. No call of either seed exceeds the limit of P5.

## Seed 19000608

Found among the new seeds of 0e7e575e. One operation waits for 60 s while no node reaches one block server, and there is no other fault. That is the trigger of 17300459. We did not trace it further.

It passes on f515fb9. Any change of a message changes a seed's schedule, so that does not show a regression.

## Seed 19009127

Found in the same run, and it fails on f515fb9 too. Only packets from the leader to all five nodes are lost. The leader lost and regained its lease 0.13 s later, expelled the nodes, and then kept its role, although a standby could reach them.
A leader that no node reaches is meant to resign. We did not trace why this one did not, and tried no fix: it was found too late for an independent test of one.

## Seed 19407074

Found in the same run, with `--wide-stripes`. The faults ended at 12.7 s, no process logged anything afterwards, and the operations in progress did not finish in 60 s. The run wrote 518 MB to the disks and had 481 repeated reads,
so a long operation is as likely as a hang. It passes on f515fb9 and c238bc7. We did not trace it, and cannot exclude a regression.

## After the request leases

The removal of the confirmations changed the simulator's timing, and all four seeds now pass on other paths. That fixes nothing. A stall that matches seed 19009127 has a
[directed test and a fix](../false-expulsions.md). The other three have no reproduction on the current code; `d6fd493` still shows them.

## Seed 47301110 (open)

On 997d21df with `--lapses --idle-locks`. One link between two nodes stays broken. Every verdict goes against the same node, which resumes, repeats its call, and lapses again after 10 s, with a longer delay each time.
One operation of that node lasts over 60 s. Without lapses, its first expulsion fails the call. The check exempts only the other end of the link, and was not changed. No fix was tried.

A [later change](../broken-and-flapping-links.md) moves the role to a third user of the file. The case of only two users stays open.

## The seeds of release 0.5.0

One build of `0a29ac74` ran 20,500 new seeds in 21 combinations of modes. None lost data or gave wrong bytes. One gave a [false error](snapshot-deleted-during-its-creation.md), which is fixed. Two stall, also on `95826a67`, and are **not diagnosed**:

| Command | What is known |
|---|---|
| `simulate --seeds 1 --seed 72003039 --lapses --idle-locks` | One of five block servers is cut off from both nodes, but not from the managers, 13 ms after the start. One operation waits for 60 s. No process logs anything. |
| `simulate --seeds 1 --seed 72005494 --fill-metadata --lasting-slow-disk` | One operation waits for 60 s, with only the slow disk as a fault. It may be the [known wait](prepared-write-waits-for-space-twice.md) of that mode. |

## Seeds 72003039 and 19407074, traced

A temporary build printed each call. In both seeds, the late operation is the one that writes until ENOSPC.

**72003039** wrote 69 MB, and its writes waited for 1.5, 19.8, 4.9 and 32.1 s. The wait of 20 s for an unreachable disk is intended. Two rules ignored that the disk had been unreachable for longer:

- A reservation that did not fit without the disk was refused until the last attempt. The request for reclamation names only one byte, which did fit, so nothing ended that wait.
- The reclamation continued while `df`, which includes the disk, showed the space.

Both now end with `long_disk_outage`, as for a disk that is down. The earlier trials changed only the second, and so did our first one, with which the seed still failed.
The data mover is asked first, so a write still waits while shards can move to the unreachable disk.

Cost: such a write gets ENOSPC at once, where it succeeded if the link returned within 32 s. `NodeWithoutOneDiskWaitsOnlyOnceForItsSpace` fails without the guard `unreachable_free_space`.

**19407074** is no stall. On d6fd493, its operation made 888 writes of 267 MB in 55 s, got ENOSPC, and read everything back in one call of 24 s. With a limit of 300 s, it ends at 80 s and the seed passes.
The check limits a whole operation, and P5 only a call, so a seed with many slow disks to fill can exceed it. The check was not changed. `EachWriteOfALongFillEndsInTime` asserts the limit for each call of such a fill.

## Seed 5200029

Of 300 new seeds of `--fill-and-delete`, this one stalled in the phase of the changes. [A truncation waited for its own reservation](truncation-waits-for-its-own-reservation.md), which is fixed.
