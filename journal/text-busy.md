# ETXTBSY across nodes

## Problem

The kernel keeps `i_writecount` for each of its inodes, which here is one node id of one mount. `cp new model` on one node therefore
replaced the pages of a program that ran on others, where a local disk refuses the open. The constraints: opening one file for writing on
700 nodes, executing one on 700 nodes, and creating a file must gain no round trip, and a file that is closed must never count as open.

## Options

| Option | Verdict |
|---|---|
| A lock of the lock service for each open | Locks are not cached: every open and close would cost a round trip. Both uses are shared, which read and write modes cannot express. |
| Two more modes of the open token | Modes are ordered in the range table, the release log and the revokes. Two modes that are each shared and exclude each other break that order everywhere. |
| One token for executors, and the holders of the open token as the possible writers | Each of 700 executors would ask all readers of the file. |
| One shared token for each use, a list of the other's holders, and a direct recall | Chosen. The token server needs no new logic, and failover and dead holders are handled already. It costs one more cached token for each written or executed file. |
| Release the writer token at each last close | It would save the recall of the first executors, and cost every reopen for writing a round trip. Rejected: executors that start before the last writer has answered a recall ask that node once. |

## Details that the first design had wrong

- A request in progress first counted as a claim. A `cp` that is about to fail would then make a concurrent `execve` fail too, although the
  program runs elsewhere all the time. If both sides wait for the other's result instead, they deadlock. So executors have priority.
- The FUSE adapter first ran the claim concurrently with the open. Tasks start in spawn order, so the claim's messages would miss the
  call that carries the open token's request, and a stream has one outstanding call. The claim now goes first and requests the open token too.

## The asynchronous RELEASE

| Option | Verdict |
|---|---|
| Wait 200 ms before a conflict is reported, as for [flock](fuse-flock-release.md) | A delayed daemon gives a spurious error, and `make` does not retry. |
| `NOTIFY_RETRIEVE` as a marker in the kernel's queue | Exact, but it needs a live node id, and the supervisor may be the one that reads the answer. |
| Read the device until it is empty | Chosen. A limit of 65,536 requests ends it on a mount that is never idle. |

## Checks

In the simulator, an open takes equally many round trips with and without a claim. That was not measured on 700 nodes. On a local cluster, 1,500 rounds of
open, close and `execve` across two mounts gave no ETXTBSY. Nor did an `execve` after the exit of a process with 3,500 descriptors for writing.
