# Checks of release 0.5.0

The unit and system tests run at each change. This entry lists the checks that do not: outside suites, earlier reproductions, upgrades and installation.
All ran on one shared machine with 32 cores, at a load of 80 and more, so none gives a rate. The judgements are model-labelled. The binary was `66134a06` unless a row names another.

## Outside suites

Four mounts and six block servers, with disks in memory. `fsck` was clean afterwards.

| Suite | Runs | Result |
|---|---|---|
| pjdfstest `85a8aea` | `prove -r tests` | All 8,798 pass. |
| fsx, xfstests `51346b3c` | `-R -W -N 10000`: three sizes, libaio, io_uring and `-y`, each in a durable and in a buffered directory | 12 of 12 pass. |
| IOR `bdcd340` | 8 ranks on 4 mounts: a file for each rank, shared records of 47,008 bytes, ROMIO collective, OMPIO independent | No verification error |
| mdtest, the same | `-n 500 -w 3901 -e 3901 -X` with `-N 2`, and with `-u -z 2 -b 3` | No error |

## Reproductions of earlier bugs

76 scripts from earlier independent tests, which are not in the repository, each start a cluster and exit with 0 if their bug is absent. They include all seven for the wrong
times, failure groups, clock slew, lone migration and version number of `d6fd493`. 65 exited with 0 at once. The others:

| Scripts | First result | Cause | Then |
|---|---|---|---|
| Two of the weather example | 1 | They compiled a copy of its earlier version. | 0 with `examples/weather` |
| An io_uring append | Could not run | liburing was missing. | 0 |
| Migration of full metadata areas | 1 | Its cleanup failed on the immutable mount point. | 0 with `chattr -i` |
| An unreadable row during a rebuild | 1 | It stops a block server with SIGTERM, which now defers the rebuild by 15 minutes. | 0 with SIGKILL |
| A move of an empty shard | Could not run | It needs a catch-up without a manager, which is now refused. | 0 with a manager. That is weaker, because the rebuild can then precede the move. |
| A start with a formerly full disk, and without a current one | **1** | The outdated disk is `unconfirmed`. `d6fd493` started. That is the price of the [stamps](../docs/internals/disk-stamps.md#starts-without-a-leader), and a known issue. | 0 once the third server starts, on its disk or on a zeroed one, as `status` advises |
| SQLite in WAL mode; `mpirun` with `TMPDIR` on the mount | **1** | No writable shared mappings, a known issue | |
| A read-only shared mapping | **1** | It needs `allow_read_only_mappings`, which is off by default. | |
| `mv` of a file with an ACL | Could not run, then **1** | That binary has no ACLs. | 0 with them |

## Expected failures

Of the 45 cases in `tests/system/known_issues`, 40 failed as expected and 5 passed. None of those moved to the regular suite:

| Test | Passed | Reason |
|---|---|---|
| A removed working directory after an expulsion | 4 of 9 | A race |
| ENOMEM during a shutdown | 2 of 9 | A race |
| A deferred io_uring read | 9 of 9 | No fix was made, and why the bug does not show on this kernel was not examined. |
| A mapping during truncation and growth; exchanges while agents are killed | 1 of 1 each | Random races whose causes are not fixed |

Six rows without a test got a strict expected failure. Two rows left the list: [a failed format](bugs/failed-format-deletes-small-disk-file.md) is fixed, and
[early replacements](disk-admission.md#replacements-before-the-end-of-a-rebuild) destroy nothing. An access time in the future is the result of a local disk too.

## Upgrades

The committed images showed each format after a crash, also under a quota and in a snapshot. None had a clean stop, and those of formats 1 to 3 are not all from the released commits. So each release was built again.
`d6dd66b` crashes at `-O0`, as [was known](test-duration.md); `-O1` works.

| Check | `d6dd66b` | `8f8e13f` | `caab361` | `d6fd493` |
|---|---|---|---|---|
| Clean stop: every file, a snapshot, a user's quota, fsck. Now in `test_disk_format.py`. | Passed | Passed | Passed | Passed |
| The same after SIGKILL with unreplayed logs, once | Passed | Passed | Passed | Passed |
| `run_migration.py --scenario 6-disks-degraded --disk-size 128MiB`: 85% full, one disk outdated, one wiped, eight kills during the upgrade | Passed | Passed | Passed | Passed |

## Installation

| Check | Result |
|---|---|
| `scripts/quickstart` in a new clone of `25baea2e` | Builds, and verifies every byte |
| The 17 tests of `scripts/check-systemd`, with the Debian package of the CI run in a new Debian 12 root | All pass. |
| `docs/deployment.md` on four such containers with the example's addresses, and files as disks: format, units, both kinds of mount, the forecast cycle, a quota, a snapshot, scrub, fsck, and the removal of the package | Every command works as written. `cp` replaced `scp`. |
| `scripts/check-package bullseye trixie` with those packages: Debian 11 and 13, and the RPM on glibc 2.28 | All three verify a forecast cycle. |

## The manual

A script checked every link and anchor, and searched the code for each name in backticks, which includes the tests of the known issues. None was obsolete. The configuration keys, the options of the main commands and
the JSON keys were compared with the program: two keys of `status` were missing, and the man page lacked five commands. The figures in `docs/internals` were compared only with each other and with `timeouts.h`.

## Repetition with all features

The binary was `d0941380`, which has ACLs and the kernel cache. The machine ran out of memory for five minutes during the suites, with a load of up to 4,600. None failed.

| Check | Default settings | `use_kernel_cache` |
|---|---|---|
| pjdfstest | All 8,798 pass. | All 8,798 pass. |
| fsx, as above | 12 of 12 pass. | 12 of 12 pass. |
| IOR and mdtest, as above | No error | Not run |
| 44 of the reproductions: those under 25 s, the clock slew and the ACL | All exit with 0. | Not run |
| `tests/system/known_issues` | 47 fail as expected. The last three tests of the table above pass again. | Not run |
| `version-5.tar.xz`, written by this binary, with and without two disks | 40 of 40 runs pass. | Not run |

The packages, `scripts/quickstart` and `run_migration.py` were not repeated with it. The scripts that need another kernel were not run at all.

## The goals for the known bugs

| Goal | Result |
|---|---|
| Each loss that is no kernel limit is fixed or refused | **Missed.** The [known issues](../docs/known-issues.md#lost-data-and-wrong-results) still have rows. |
| `src/fuse` is 2,000 lines shorter than the 17,140 of `d6fd493` | **Missed**: 16,646 lines at `66134a06`, and 17,527 with ACLs, `top` and the kernel cache |
| Independent tests of [lost locks](test-of-lost-locks.md) and [swapped disks](test-of-swapped-disks.md) under load | Done on earlier commits, and not repeated here. The second found a loss, which was then fixed. |
