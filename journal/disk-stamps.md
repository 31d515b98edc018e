# Outdated and foreign disks are detected by stamps

## Problem

A disk that is restored from an image is consistent in itself. The boot history of a replica set detects that only through a current replica of the same set.
Expected failures showed three ways around it:

- Five of six disks start on old images. They elect a leader, which writes newer epochs to the sixth. Files stay lost after the current disks are put back
  ([outdated images](bugs/swapped-disks-trim-all-data.md#outdated-images)).
- All three disks of the region table start on images from before a `disk remove`. The leader trims the moved shards on the other disks.
- One disk is restored, a second was already down, and the only current one is absent. The first two form a majority, and serve old files.

Two more were suspected from reading: a disk from before `format --force` with the same instance id, and a replaced block server that registers boots with a peer.

In each case the damage is done by the first exchange between replicas, or by the first leader. So the check must precede both. The stamps are commit 182ed1f2.

## Options

No option but the chosen one was built. The verdicts are from reading and from the model.

| Option | Result |
|---|---|
| Each starting block server compares its stamp with all peers | Rejected: 700 servers would open 490,000 connections at a cold start. |
| It compares with a sample of peers | Rejected: one current disk among 700 is rarely in the sample. |
| A manager polls all block servers on demand | Rejected: a diverged disk must keep all managers from campaigning, which needs a standing report anyway. |
| Block servers without a lease report to every manager | Chosen. It uses the connections of the lease renewals. Its cost is that no replica catches up without a manager. |
| A manager's own view counts as evidence | Rejected: a manager that outlives `format --force` would hold the new disks as outdated. |
| Number the stamps within a term, without a commit | Rejected: after a power failure, one disk may have a stamp that the next leader cannot know, which looks like a fork. |
| A separate message and log entry for the stamp | Rejected: the fence table already has a durable write, an acknowledgement and a repair path. A stamp is a fence that no lease waits for. |
| `fsck --repair` merges diverged disks | Rejected: both branches have used the same epochs and versions for different values. The administrator chooses one by zeroing disks. |
| A leader continues beside a diverged disk, and only reports it | Rejected: it would go on serving old files, and accept writes on the branch that may be abandoned. |
| Formatted disks outvote one stamped disk | Rejected: they cannot be told from images that were taken directly after the format. They wait until that disk stops. |

## What the model found

The first rules were derived by hand, and `spec/disk_stamps.pml` was written while they were being compiled. It added two:

- **The verdict "outdated" outlasts its evidence.** Stating the property showed that a restored disk was cleared 2 s after the proving disk had stopped. `NO_LASTING_VERDICT` confirms that.
- **A disk that was down starts after the disks that were up, and not merely after their reports.** Spin found this trace: the restored disk starts beside the waiting one, the current disk
  reports, the one that was down is cleared, and those two elect a leader before the current one has started (`NO_START_ORDER`).

The first model had more than 12 million states without finishing. Taking the acknowledgements at the time of a stamp, one stamp after the rollback, and no restart before it gave 2.7 million, in 7 s.

## Wrong guesses

- **The test of the third case can pass.** It cannot, as it was written. It stops all three disks together, copies disk 0, runs on disks 0 and 2, restores disk 0, and starts disks 0 and 1.
  Both starts see the same bytes but for the disk ids, and the first must succeed because one failure group may be down. Only if disk 1 was down *before the image was taken* does
  anything stored differ. That case has a new test, and the old one stays as the expected failure of this limit.
- **A report of a started disk with an old stamp proves a conflict.** In 2 of 100 seeds of the simulator, a standby manager logged one for intact disks: it still had their reports from before their
  first lease. A block server now reports once more after that lease, and a manager logs this kind of conflict only once it has outlasted a report.
- **A cold start may wait for all but `f` failure groups, because it cannot serve without them.** Seed 20048 of `simulate --change-disks` deadlocked: with `f` = 0, the only metadata disk
  restarted while a data disk was waiting for its new address, which only a leader can commit. That wait now ends after 20 s.
- **The stamps replace the detection of an outdated region table, and the history of a replica's predecessor.** Both still cover rollbacks of under 20 s, which no stamp proves, so both stay.

## Cost

- With 700 disks and 32 terms, a stamp has under 4 KiB. An idle cluster commits one every 10 s, and each disk then writes one batch.
- A cold start without some block server takes 3 s longer.
- It takes 20 s longer if more than `f` of the failure groups that were up are missing.
- A cold start waits if the cluster record's majority needs a disk that was down, while one that was up is missing. Only `f` groups are down then, so this narrows the fault model.
  Two unit tests and one set-up of the system tests started that way, to test the catch-up of a full disk. They now let the missing disk report first, or keep a current one running.
  Without this rule (guard `stamp_down_disk`), that start succeeds, and the third case of the problem returns old files.

## Limits

See [disk stamps](../docs/internals/disk-stamps.md#limits). A disk of an earlier cluster that is present at the first start of format 5 is still accepted if both clusters have the instance id 0, because no disk has a stamp then.
