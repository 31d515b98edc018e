# The whole-cluster simulation

## Problem

Each module has its own simulated fault test, but the promises are about the whole: a write, a revoke, a handoff and a
replay that meet. The question was which oracle can judge concurrent operations, some of them in doubt.

## Oracle

| Option | Verdict |
|---|---|
| One operation at a time against a model | Simple, but reaches no race |
| Rules per promise on timestamps, as `gyrefs bench check` has | Cheap and scales, but each rule is a chance to forget a case |
| A linearizability search against a sequential model | Chosen. Files are arrays of cells with unique values; a namespace is a small map. An operation in doubt may take effect until its incarnation is recovered. |

The search was exponential where concurrent writes overlapped and nobody read the result: 7 of 400 fault-free seeds ran
for over 15 s. Two prunings fixed those: values that no read ever returns are merged into one, and a value that a later
read returns cannot have been overwritten. A limit of 4,096 configurations catches the rest, and is counted as
`incomplete_check_count`.

A size is not exactly linearizable. The metanode lists the writers once, so it can report the end of one write while a
later and longer one has already returned. The size is then between the true sizes at the start and at the end of the
call, and never goes backwards, which is what the model checks.

## What it found

The first 3,400 seeds with transient faults found no wrong answer, and one stall: a full file system with a lost disk
deferred ENOSPC forever. That looked too good, so 26 guards were disabled in turn; 12 were detected within 150 seeds.

The gap was liveness. Every fault healed after at most 30 s, so nothing had to work *around* a fault. A mode in which one
process stays dead, paused or partitioned failed 47 of 24,000 seeds, for four reasons:

| Stall | Fix |
|---|---|
| A leader that kept its votes but lost most nodes, or more than `f` block servers, stayed in office and expelled everybody | It steps down |
| A node without disks was expelled, rejoined within 2 ms, took the same tokens, and blocked the others again | A second expulsion within 60 s delays the rejoin by 20 s |
| A call to a deposed leader never ended, because its keepalives were still answered | The call ends when the view names another leader |
| A node waited forever for free space behind a broken link | ENOSPC after four lease periods |

A wrong turn: a node that had lost its link to any manager was first exempted from the progress check. An independent
review showed that this hid a defect, since a broken link to a follower expelled the healthy node again and again. The tie
now goes against the follower, and only a node that has lost the leader is exempt.

## What it cannot reach

Writes are at most 512 KiB and histories are short. Every defect that involved a full metadata area, the kernel's inode
lock, or a long directory listing was found on real mounts, by `tests/audit` and by review.
