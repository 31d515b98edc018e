# The differential test

## Problem

Four kinds of wrong result came from the kernel, which decides copies, renames and permissions from its cached inode. No test
saw them. The simulator has no kernel, the model test makes one call at a time on each tree, and the audit has one user and
only `read` and `write`. Each of the four needs a race, and most need a second process on the same mount.

## Options

| Option | Verdict |
|---|---|
| One targeted test for each known fault | Kept, but it finds only what is known. |
| A long history and a hand-written model | Not built. The model would repeat our own reading of the permission rules, and one wrong result spoils the rest of a history. |
| Short rounds, replayed on a local directory in every order of whole calls | Not built. A local disk resolves a path and then acts on it, so correct histories would be refused. |
| Short rounds, with each call split into its atomic steps, and the steps executed on a local directory | Chosen. The kernel supplies every rule, and `differential_oracle.py` states only what may be interleaved. |

A round has 3 to 5 processes with 2 to 5 calls each, and a call has up to eight steps. Searching all orders of some 50 steps,
with a rebuild of the tree for each, is too slow. Most steps change nothing, so the search orders only the changes. Between two
changes every call takes all the observations that it can, and keeps the set of result sequences that it may have seen. A whole
round on tmpfs, with its check, takes about 30 ms on a busy machine.

Each round draws up to six operations from one theme, and one or two files, so that calls conflict.

## Validation

| Subject | Rounds | Refused |
|---|---|---|
| Three "mounts" that are one local directory, first version | 11,206 on tmpfs and ext4 | 7 |
| The same, with the two corrections below | 38,999 | 0 |
| `d6dd66b` | 1,153 | 79 |

On `d6dd66b` it finds short copies, invented zeros, renames that succeed twice, ESTALE, stale sizes, changes by a former owner,
and opens after a `chmod`. The last needed two attempts. Writes among the racing calls were too few to make the kernel drop a
reply, and background writers that shared one byte spent their time waiting for its token; each mount now has its own byte. The
race in a sticky directory did not appear in these rounds, and has a test of its own.

The seven refusals were our wrong guesses about a local disk. In six, `stat` saw a truncated size together with the setuid bit
that the truncation then cleared. In one, a mapping showed old bytes after `splice` had seen the size 0. Truncation now has two
steps, and a read of a mapping may take effect as early as the start of a truncation that overlaps it.

The oracle is looser than ext4 in two places. It lets `chmod` run between a write's clearing of set-id bits and its data, which
a local disk allows only for asynchronous direct writes. And it treats `pread` like a page-cache read, as a size followed by the
bytes; the audit checks that reads are atomic.

## What it found

Besides the known faults, during the work on node ids and sizes:

- `fstat` missed a finished write of another node while a truncation on its own node extended the file.
- A separate node id for the target of a rename made the kernel check permissions on a rename between two links of one file,
  which must succeed without any.
- `RENAME_NOREPLACE` gave EEXIST for ENOENT, because the kernel looked up the source before a remote rename and the target
  after it.
- After two nodes had renamed a directory in opposite directions, one of them found no entry in it any more.
- A `link` failed with EPERM for EEXIST: the kernel found the name absent, other nodes created it and made the source setuid,
  and the kernel then checked the source.

The last one is a limit, like the kernel's refusal of `fchmod` to a new owner ([authorization.md](authorization.md)), and EIO or
SIGBUS from a page that a truncation has removed. A round that fails is checked again without the calls that match one of these
three, and is counted separately.

Later runs found three more faults, since fixed: an open that was refused after a remote `chmod`
while a local truncation was pending, `fchmod` refused after a `chown` on the same mount, and EPERM for a `RENAME_NOREPLACE`
whose source had vanished. When the test was added to CI, 2 of 3,539 rounds still failed. In both, a copy returned correct bytes
but stopped at a cached size that a remote truncation had made obsolete, while a local truncation was extending the file.

The allowances now apply only if the truncation concerns the file of the copy, and to a refused `fchmod` only during the `chown`. In 1 of 11,720 rounds, a
copy was short *after* a truncation from 20 to 15 bytes. A local append of 2 bytes had taken the offset 20 from the cached size, and
`fuse_write_update_attr` raised the size to 22 as it returned. The daemon can correct that only afterwards. Meanwhile a copy took 22 as its limit, and other
appends made the file longer. The bytes were right and the count was not 0, so this has an allowance.

Its first version accepted any prefix for the rest of the round. Now the copy must end exactly at a size from just before the truncation plus the
append's length, and must start before the correction. The test cannot observe the correction, and a time limit would depend on the load. So the
allowance ends with the first later call that implies it: a truncation, a remote append, or a local `fstat`. The daemon could avoid the result by
failing the append, whose offset the kernel chooses before any request. We prefer a short count, which callers of a copy must handle anyway.

Another round gave a real fault: `splice` returned 18 zeros for bytes that another node was writing. Its thread had been woken with the short last page, and had
not run yet when the page was invalidated and the size raised. A test with a reader that shares a processor with a busy loop reproduced it with plain appends, in 2 of 3
runs. An invalidation now waits until each thread with a short page READ has run. In that test an append then takes 8 ms, and 50 ms when compilers share the
processor too. A thread that finds the page cached sends no request, so it stays exposed if it is preempted between two adjacent statements.

## A READ that arrives after the reply to a truncation

Round 142 of seed 1 failed in a full test run, after 4,400 clean rounds of other runs. Repeated alone on a busy machine, it failed in 15 of 65
rounds. So a soak of new seeds says little about one particular round.

A local `ftruncate` to 38 bytes, a remote write up to 40 and a local `splice` overlapped, and the splice returned the write with its last two
bytes zeroed. After the reply to SETATTR, the kernel waits for the lock of the last page and zeroes its rest. READs that were pending at the
reply were already refused if they had data there. This one arrived after the reply, but locked the page before the truncating thread ran.

| Option | Assessment |
|---|---|
| Delay the READ until the truncation has finished | A deadlock: the truncation waits for the READ's page. |
| Refuse the first READ after each truncation | It would fail reads hours later, and miss the kernel's retry. |
| Refuse it while the thread is in an uninterruptible sleep in `ftruncate` or `truncate` | Chosen. 0 of 1,116 rounds failed. A third of them got the documented EIO. |

`test_truncation_reply.py` delays the truncating thread with a low priority, and fails without the change.

## A node that blocks others

In 2 of 8 runs of seed 1 that lasted over 130 s, a healthy node was expelled. Rounds 476 and 491 each close a [wait cycle](kernel-wait-cycles.md).

## Review of the allowance for short copies

A second model reviewed the narrowed allowance against `fuse_write_update_attr`.

| Finding | Change |
|---|---|
| An older clause still accepted any prefix if the round had any local write, however early, and a remote truncation overlapped the copy. It covered most of what the narrow rule refused. | Removed |
| The narrow rule accepted a copy that omitted a finished write, if some other change overlapped the copy. That is the fault for which the test exists. | The oracle must find a moment of the copy at which the file is no longer than the copy. |
| A positioned write that overlaps a truncation raises the size in the same way, and a second append adds to the uncorrected size. Only the older clause had covered them. | Both give exact permitted ends now. |

That version was committed, and removed again. The allowance was not unavoidable after all: the daemon now ends no copy at an obsolete size, so the checker accepts no short copy.

To test that, we ran only the rounds with at least three writes, a truncation and two copies, which are 1.5% of all. They found two further faults: zeros from `sendfile`, and page READs
that failed after 4 s because the end of a stale append had become the daemon's size of the file. The daemon now records that end as excessive without a suspension before its reply.

## The rounds of the system test

The system test ran for 60 s, which was 228 to about 900 rounds, depending on the load. A fast machine thus reached rounds that had hardly been repeated. It now runs the first 300.

## ENOENT from `link`

A draft of another test linked and unlinked a file in two threads, and `link` gave ENOENT. With two more threads in `fstat` and a remote appender, 30 of 5,209 calls failed. Without
the appender and with one thread in `stat`, none did in 5 s. By reading: `fuse_entry_unlinked` decrements a count that a concurrent GETATTR has already lowered, and `vfs_link` refuses the count 0.
The lookup of `link` would repair it, but the kernel drops that reply when the size is raised meanwhile.

Delaying each GETATTR until a local `unlink` of the file has been applied would end that, but a stalled `unlink` would then stall `stat`. It was [built later](name-races.md#enoent-of-link), at that price.
