# A start waits although only `f` failure groups are down

An independent storage test, model-labelled, found it. It is a regression of the [stamps](../disk-stamps.md).

## How it showed

Three disks, `f` = 1. Disk 0 stops, the others continue, and the whole cluster is stopped. It then starts with disks 0 and 1. Disk 0 stays `unconfirmed`, and no leader is elected.
The only exits were a third block server on a zeroed disk, and a repair.

## No rule is safe

Let S be the three disks after that stop. Two starts from S have only one group down, so a rule with the full fault model must allow both:

1. Disks 1 and 2 start, and a file is overwritten.
2. Disks 0 and 1 start.

Run the first, restore disk 1 from an image of S, and run the second. It reads the same bytes as directly after S, so it serves, and returns the old file.
A rule can therefore have the second start or the protection, but not both. We keep the wait.

| Further input | Why it does not help |
|---|---|
| A mark of a clean stop | An image of a stopped disk has it too. The model's `NO_WAIT_AFTER_CLEAN_STOP` gives the trace. |
| A local file with the last stamp, beside a block server, manager or node | The snapshot of a machine restores it with the disk, so it is the same mark. Another manager may also have led meanwhile. |
| The memory of all managers, if none has restarted | That is a proof, but a start of the whole cluster lacks it. Not built. |

## The command

Only the administrator knows whether a disk was restored. `gyrefs disk confirm` states that none was. It sets a flag in the reports of the waiting block servers, which waives the wait for the missing disks and no other check.
It refuses while more than `f` groups are down, blank or outdated. Sending the repair's admission would have needed no new message, but that also starts a disk of another cluster.

The model verifies a true statement, and `NO_TRUE_CONFIRMATION` shows the old file after a false one. That is reported as `diverged` when the current disk returns.

Cost: one more message and one more field. The start still needs the administrator.

## Tests

`ConfirmationEndsTheWaitOfADiskThatWasDown` fails without the guard `stamp_confirmation`, and `test_confirmation_starts_a_disk_that_was_down_without_a_missing_one` with the earlier program.
`ClusterStartsWithADiskThatWasDownAndWithoutAnother` is the expected failure.

The stamps had changed the set-ups of `FullDiskCatchUpTest` and `start_with_outdated_full_disk`, so that disk 2 reported or disk 1 kept running. Both have their cold starts again, followed by the command.
The set-up of `test_leader_that_no_process_reaches_gives_up_its_role` stays changed. It needs a block server to start without any manager that it reaches, and then nobody could compare its stamp.
