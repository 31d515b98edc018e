# A new daemon removed the holder file of a running one

Found by an independent test of locks, model-labelled.

## Symptoms and cause

A daemon read and unlinked the holder files of its path once, at its start, also those of running daemons. Those went on writing to the unlinked file.

1. After `umount -l` and a new mount, the old daemon granted a lock and died. Its holder overwrote the update of the next holder through the new mount.
2. A daemon on the same path in another mount namespace disabled the host daemon's file, so a later restart on the host refused nobody.
3. The holder of a valid lock on the old mount gets EIO on the new one, also after its unlock.

## Fix and cost

For 1 and 2, a daemon creates its file at its start and holds a `flock` lock on it. A successor leaves a locked file, tests that lock before each change, and reads the file again once it is free.
That costs one system call for each change while a predecessor runs. A killed daemon leaves an empty file until the next mount on its path.
A first test of the successor's restart passed without the fix: the old daemon created its file for its first lock, so it needed one before the unmount.

## Left

Symptom 3 remains. So does 1 if the old daemon is expelled and keeps running, or between its release of the locks and its exit. Two simple rules were rejected without a trial:

- Ignoring the holders of a running daemon ends 3, but loses the refusal of the earlier holders after its expulsion.
- Refusing all holders of a running daemon ends 1, but fails each update of a program that keeps its lock file open, without any fault.

A fix to try: the daemon stores its incarnation and the end of its lease in the file, from `Supervisor::set_lease_end`, and the successor reads the file for each change.

## Tests

`test_later_holder_of_a_lazily_unmounted_daemon_changes_nothing_after_its_death` in `tests/system/test_hidden_lock_holders.py`. Its restart variant covers the cause of 2.
Expected failures: `test_holder_of_a_valid_lock_on_a_lazily_unmounted_daemon_is_not_refused` and `test_later_holder_of_a_lazily_unmounted_daemon_changes_nothing_after_its_expulsion` in `tests/system/test_known_issues_locks.py`.
