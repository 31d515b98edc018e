# A blank disk counts as down

## Problem

A block server formatted a zeroed disk at once, and joined its replica sets. If more than `f` disks had been swapped by mistake, the cluster then recovered
nodes, salvaged the region table and trimmed shards against empty metadata. The original disks came back too late.

[Five patches](bugs/swapped-disks-trim-all-data.md) each made one of those steps wait, and each left a residue. Five ways to lose files and five stalls stayed on
the list of known issues. The common cause was that the cluster ran after the loss, and so had to guess whether the loss was real.

## Options

Measured on six disks with `f` = 1: a crash, three disks swapped, a mount, the originals returned without a stop, and a restart. The first three rows are from
a model-labelled review of `d6fd493`.

| Variant | Rotations with all files readable |
|---|---|
| The waits of `d6fd493` | 3 of 6 |
| Blank replicas join, but count toward no majority | 0 of 6. They registered their boots with the peers, so the originals then counted as rolled back. |
| Blank servers are not started | 6 of 6 |
| Blank servers wait for admission (`61b0a29e`) | 6 of 6, without a repair, and the blank disks are still zeroed at the return of the first original |

So the check precedes the format, and a waiting server answers no replica. The swap is then an outage, which all other code already handles. The cost: after a real
loss beyond `f`, the other files no longer work before the repair, and every replacement with `f` = 0 needs it.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does the leader count the failed groups? | It asks every block server for its status at each admission. | Its view lags by 3 s, so three disks that are swapped under a running leader are admitted. `FilesSurviveASwapUnderARunningLeader` fails without the survey. |
| When does an admitted disk stop counting? | When it has no empty or damaged replica. | "When it has caught up", by reading: the target of a move catches up only once the blank peer answers, so each would wait for the other. |
| Do dead disks count for ever? | Not once they hold no replica and no shard. | Counting all, by reading: with `f` + 1 dead and rebuilt disks, which is normal among 700, no replacement could start without a repair that expels the job. |
| Do disks without replicas delay a disk with replicas? | No. | The simulator loses `f` groups and a data-only disk together, which the additional parity covers. That recovers by itself today. |
| What if corruption, not a swap, makes more than `f` replicas incomplete? | The set waits for the repair too. Before, one complete replica let it serve, with a report. | Two rules for one situation. This also covers a repair that is interrupted between the admission and the merge. |
| Can `--without` give up a replica that a set needs? | No. The repair refuses before it admits anything, and asks for a zeroed disk. | That replica could return with newer entries, which anti-entropy would merge into the repaired state. |
| Who expels the nodes? | The repair, before the merge. If the election needs the merge, the leader that restores the record. | Only the repair: it can be interrupted after the merge, and a paused node then continues with a log that counts as lost. |
| Are managers expelled too? | No. | A running leader may have the only copy of recent changes of the region table, and the repair already has it rewrite its logs. |
| Where does the salvage of the region table wait? | In each call to a disk. | A check before the salvage, by reading: a new leader's view shows a dead disk as up for 3 s. |
| Does a mount survey every disk for its refusal? | At most 32, and only if it is slow or sees more than `f` disks down. | 700 nodes would open 490,000 connections in a slow cold start. |

`detect_outdated_table` stays. After a repair, the table can come from a replica that missed the last writes, and only that check then recovers the newer records
from the shards before the reconciliation trims them.

## Wrong guesses

- The repair at first acted without a leader only if the record's own replicas had failed. `GroupsAreRestoredAfterAWipeOfEveryInitialDisk` then timed out: the
  restoration of a malformed record needs a majority of every group. It now also acts once a manager has run for 16 s without an election.
- A test expected all three swapped disks to stay zeroed while the originals return one by one. The last is admitted, correctly, because only one group has then failed.
  Its original is then a rolled-back disk within the tolerance.
- `RandomDamageTest` accepted outdated bytes after any merge. Every wipe now leads to a merge, which would have weakened that test silently. It now accepts them only
  after a merge of corrupt replicas without a complete one, as before.

## Tests

`RandomSwapTest` passed 400 seeds, and `RandomDamageTest` 300. Each of the eight new guards makes its test fail. The whole-system simulator passed 1,076 runs.

## Replacements before the end of a rebuild

The known issues listed a loss from reading alone: the leader admits the next blank disk once the metadata of the last has caught up, although its shards are not rebuilt.
`UnfinishedRebuildTest` replaces four of six disks in that way with `f` = 1, while the rebuild is disabled. Files are then unreadable, also after the rebuild has run for 2 minutes.
All return when the original disks do: one at a time without a repair, or together with one. So the admission destroys nothing, and the loss needs the destruction of more than `f` disks, which
is outside the fault model. Counting unverified shards as a failure was not built: it would refuse a disk and save no byte.

It was built later, because the refusal tells the administrator while the original disks still exist.

| Rule | Result |
|---|---|
| Every disk with unverified shards counts as failed | It passed 100 simulator seeds, and the tests of damage and admission. Rejected: each restart leaves such shards, so a single blank disk would wait for all other disks. |
| **A disk that this leader has admitted counts until it has no unverified shard** | Chosen |

The leader ignores the rule during a repair, which is the exit if the rebuild needs the lost disk. Cost: the metadata of a second replacement is rebuilt only after the file data of the first.

`UnfinishedRebuildDelaysTheNextAdmission` fails without the guard `unrebuilt_disk`. A new leader forgets the admissions, so `UnfinishedRebuildTest` now restarts the managers after each replacement, and asserts the same as before.
