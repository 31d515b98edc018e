# Test of disk admission and disk stamps

Model-labelled. The tester wrote none of the code of [disk admission](disk-admission.md) or of the [stamps](../docs/internals/disk-stamps.md). The binary was that of 683dba9b.

## Method

Each run started real processes on one loopback address: 3 to 8 block servers, 1 to 3 managers, 2 mounts, and `f` = 1 or 2. One writer on each mount created files and
overwrote records of 47,008 bytes, in private files and in a shared one, at 3 to 15 writes a second, without `fsync`. It logged each write before the call and after its return.
After the faults, each record had to hold its last acknowledged version or a later attempted one. The load then ran again, and `fsck` had to be clean.

A power loss was SIGKILL of all processes at once. The disks were files in memory, so no unsynced sector was dropped.

## Runs

| Scenario | Runs | Result |
|---|---|---|
| Swaps for zeroed disks, outdated images and disks of another cluster, within and beyond `f`: after a crash, after a clean stop and under load, for 8 to 75 s, with `fsck` and running or starting mounts meanwhile. The originals return with and without a restart. | 38 | 9,295 acknowledged writes are intact. |
| All disks are images, the cluster runs on them, and the originals return under running nodes and managers | 5 | **Files are lost in all 5.** Three of the 38 runs above are its control, with a stop of every process. |
| 2 of 3 disks are of another cluster, and the originals return under running nodes | 1 | ENOENT for every file within a second of the return. A repetition that waited 8 s before its check found all files; it is among the 38. |
| Two disks swapped one after the other, 0.3 or 1 s apart, beside a file of 100 MiB | 2 | Intact |
| Disks lost beyond `f`, then `fsck --repair`, in 5 runs with 2 or 3 timed interruptions | 8 | Clean afterwards. Lost records give errors, and none has wrong bytes. |
| The same, ended early by the driver | 4 | Two refusals of `--without`, with a remedy. One `--without` ended as `damaged`; its repetition, among the 8, was clean after a start on a zeroed disk and a second repair. One repeated repair was refused because the nodes had rejoined after the first. |
| `fsck --repair --without` after the loss of one disk of four | 1 | Ends as `damaged` after 72 s: the shards of a stopped block server count as damage. |
| 4 to 8 power losses in a row, with random start orders, and then up to `f` groups absent | 30 | All mount without an operator, and all writes are intact. |
| `f` groups stop, the power fails 1 or 7 s later, and `f` other groups never return | 9 | All writes are intact. 6 of the 7 runs with 7 s wait as `unconfirmed`; neither run with 1 s does. |
| Rolling restarts; a leader paused beside the restart of a block server | 3; 2 | Intact |
| Outages with intact disks: within `f` for 150 s, beyond `f` for 8 and 130 s, also with a cold start | 4 | All end without an operator, and all writes are intact. |
| `disk add`, `replace` and `remove`, each with a power loss, then a cold start without one disk | 6 | Intact |
| Upgrades from d6fd493: clean stop, crash under load, one disk absent, interrupted first starts | 7 | Contents, inode numbers, modification and change times, extended attribute names and the first hole are unchanged. |

No run with only intact disks logged `outdated` or `diverged`. In 2 power losses and 2 disk changes, the driver ran its last `fsck` while a disk was down, which exits with 1
as documented; later runs first started a zeroed disk. In one run of the 9, the driver interrupted a repair and then expected a healthy cluster.

## Findings

**A process that joined on other disks can overwrite the current ones.** Both states of the disks assign the same incarnation numbers, and a request to a block server names only that number.
When the last image is gone, no report is diverged any more, and a leader is elected on the current disks. Their fence table still lists the members that crashed. A retried
write from the abandoned state then passes as a write of such a member, before its log is replayed. In the 5 runs, 14 to 144 records gave errors afterwards.

`test_files_survive_the_return_of_all_current_disks_under_a_mounted_node` is the strict expected failure. It lost all 4 files in 9 of 9 runs, and no log reported damage in the 3 that were searched. It passes if the node is
killed before the disks return. It also fails with the disks of another cluster of the same name, and with d6fd493, so the bug is older than the stamps. My first version passed,
because the abandoned log was shorter than the current one.

The message for `diverged` does say to stop every process. But nothing enforces that, and no such message appears if all disks return after the leader's lease has ended. I built none of these fixes; [the later one](bugs/requests-of-another-history.md) extends the last:

| Option | Objection |
|---|---|
| A lasting `diverged` verdict | It forces a restart of block servers, not of nodes, and needs a moment at which both states report. |
| A random increment of the incarnation at each cold start | A number above the fence table's is not fenced. |
| A member without a lease sends nothing to block servers | A swap that is faster than the lease remains. |
| Each request names the term in which its caller joined, and the block server checks it against its stamp | This should be complete. It changes the protocol and every request, and there was no time to test that. |

**The wait for an `unconfirmed` disk needs only one lost group and an uneven shutdown.** This is the documented limit of the stamps. A zeroed disk ended each wait without a loss.
`status` does not name that remedy, but recommends `fsck --repair`, "which makes the loss final". With `--without`, the repair refused in all 4 attempts, and then named the zeroed disk.

**Sparse files of an earlier format look dense.** `st_blocks` of a file of 30 MiB with 9,001 bytes of data rose from 18 to 61,440 in 4 of 4 upgrades, as
[compatibility](../docs/compatibility.md) describes. The 7 upgrades above therefore do not compare it.

## Earlier reproductions

Of the 14 scripts for earlier bugs in repair and storage, 11 exit with 0.

| Script | Exit code | Cause |
|---|---|---|
| `formerly_full_disk_blocks_start.py` | 1 | The wait for an `unconfirmed` disk |
| `move_marks_empty_shard_verified.py` | 2 | Its set-up is refused: a zeroed disk catches up only after a leader has admitted it. So it no longer checks its bug. |
| `migration_of_full_metadata_hangs.py` | 1 | Its cleanup cannot remove the immutable mount point. A copy that ignores that error exits with 0. |

## Verdicts

| Piece | Verdict |
|---|---|
| Admission of blank disks | Holds. |
| Stamps | They hold while one current disk answers, and gave no false verdict. After a run on the wrong disks alone, the current ones are safe only if every process is stopped first. |
| Repair | Holds. `--without` never gave a clean file system in 5 runs: it was refused or ended as `damaged`. |
| Recovery without an operator | Holds, except for the wait for an `unconfirmed` disk. |
| Upgrade | Holds, except for `st_blocks`. |

Not tested: `f` = 0, more than 8 disks, loss of unsynced sectors, network partitions, and a high write rate.
