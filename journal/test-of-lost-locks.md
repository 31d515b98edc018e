# Independent test of lost locks, request leases and unmounts

Model-labelled. The tester wrote none of this code. The binary was d67d451b unless a row names the fix 852ef43a. All clusters ran on one shared machine, at a load of 15 to 30.

## Random faults

Four nodes ran the workloads, with pauses, SIGKILL, SIGTERM (also during a stall) and expulsions of nodes, and with failures of managers and pauses of block servers.
Two runs of each workload had 42 and 110 faults, with leases of 2 s and 1 s.

| Workload | Acknowledged | Check | Result |
|---|---|---|---|
| SQLite, journal modes DELETE and TRUNCATE | 3,770 transactions | `integrity_check`, each commit present, no counter value twice | Passed; two workers that had kept their connection after an error were terminated |
| `flock COMMAND` with children | 2,050 increments | No value twice, no interleaved jobs | Passed |
| HDF5 writers (h5py) | 2,198 increments | No value twice, final value | Passed |
| Appends, `mkdir`, `rename`; `operation_timeout` 3 s and 1 s | 129,950 changes | None lost or duplicated; after each of 399 failures, another node's view equals the final one | Passed |
| Audit, `timeouts` with `processes` (seed 9101), `locked-appends` with `nodes` (9102) | 265,233 calls, 33 faults | Its promises | Passed |

## Directed cases, once each, with the default timeouts

The holders were an HDF5 reader and writer, a SQLite transaction, and a `flock` job that ignores SIGTERM.

| Fault | Result |
|---|---|
| A pause of the node for 40 s without a contender; two expulsions in a row | All four locks are reclaimed, and the mount does not stop. Descriptors that can write fail, as documented. |
| That pause with contenders; SIGKILL; `umount -l` and a new mount | The holders are terminated, and the mount resumes after 36.5 s. The paused job wrote nothing after the loss. |
| All managers paused, killed, or restarted in turn; all block servers or all processes paused for 40 s | No lock is lost, and no call fails. |
| With 852ef43a and a timeout of 4 s: an upgrade from d6fd493 under a holder; holders in a container, of another user, after `exec`, and stopped | The holders are terminated. |

Containers below the daemon worked. Writes below the mount point failed after SIGTERM and SIGKILL. The refusals name their cause and remedy. `umount DIR && rmdir DIR` succeeded 45 of 45 times.

With the fix of find 3, it failed 1 of 30 and 0 of 80 times. In the second series, `rmdir` always succeeded after the daemon's exit, for which the manual tells scripts to wait.

## Finds

1. **A SQLite rollback left the mount stopped** (3 of 3 write transactions). SQLite omits its last unlock after the EIO of a partial one. Fixed in 852ef43a: only the unlock of the last range reports the loss.
2. **`status` named the lowest process id with the file open**, which can be a mere reader. Fixed in 852ef43a: it prefers the locker.
3. **After `umount -l` under a job, the job wrote to the local disk**, because the daemon cleared the immutable flag. The next mount then found entries, and set no flag.
   Fixed: the flag stays if the connection outlasts the mount. A job that has nothing open at the unmount cannot be detected.
4. **Open: the timeout terminates a process that only has a file with a `flock` lock open**, such as `tail -f`. The manual says so. Users of other files, of other mounts, and of a file with a POSIX lock got no signal.
5. **Open: a holder that forks and exits every 50 ms escapes the search.** After an expulsion, the mount was still stopped after 41 s with a timeout of 4 s. After a restart, the mount resumed;
   whether that holder still ran was not checked.
6. **Open: `umount DIR && rmdir DIR` fails with EPERM while a private mount namespace has a copy of the mount** (10 of 10). Since the fix of find 3, that flag stays until `chattr -i`.

## Verdicts

| Piece | Verdict |
|---|---|
| Stop, reclaim and timeout | No loss and no two writers. Fit for release with the fixes; finds 4 and 5 remain. The random runs were not repeated with the fixes. |
| Request leases | No fault found |
| Refusal of unsupported daemons; stop after an unmount | No fault found |
| Immutable mount point | Works after signals and crashes; finds 3 and 6 concern unmounts. |
