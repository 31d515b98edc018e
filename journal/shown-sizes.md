# Sizes that a call shows before a kernel has them

Asynchronous reads and copies end at the kernel's cached size without a request. These faults left that size too low.

## A read that precedes the size of its own kernel

One process extended a file by 100 bytes at a time. A second found each new end with some call, and then read the last byte with
io_uring. These are the reads that returned 0 on `8f8e13f`, in runs of 1 to 5 s on a machine with a load of about 35 on 32 cores:

| Call that showed the size | Writer and reader | Missed |
|---|---|---|
| `pread` | `pwrite` on the same node | 152 of 653 |
| `pread` | Appends on the same node | 1 of 313 |
| `pread` | `pwrite` on another node, one watcher | 0 of 439 |
| `SEEK_HOLE` | Appends on another node, one watcher | 1 of 235 |
| `fstat` | Appends on another node, io_uring on another node id | 1 of 274 |

The metanode lets the only watcher show a size without an announcement, on the assumption that its kernel learns the size from the
reply. The replies to READ and LSEEK carry none, and no reply reaches another node id.

| Option | Verdict |
|---|---|
| Announce to the only watcher too | Adds a message to each write of a private `O_RDWR` file, and ends its size delegation |
| Raise the kernel's size to the end of the read | The file may never have had that size, and a copy would end within a write. A read of the overwritten part of an extension would raise nothing. |
| Publish the size that came with the mappings, and raise the local kernel to it | Chosen. It adds nothing to a write. A read of a growing file can wait for one more announcement. |

A read after a finished local write sends no notification, because the kernel has applied that write's reply.

After the change, `pread` on the writer's node had 0 misses of 563. `fstat`, `SEEK_HOLE` and `sendfile` had none in any arrangement.

## SEEK_END during an announcement

`lseek(SEEK_END)` returns the cached size, which the next announcement may have raised since the GETATTR. With two watchers, the
other one then missed the last byte in 10 of 489 reads.

The chosen remedy is to defer the raises of the seeking node until its cached size is published and the thread has run. The writers wait
for those raises. In three alternating runs of 1.5 s with a process that seeks in a loop, on a loaded machine:

| | Missed | Writes |
|---|---|---|
| Without it | 2 of 209, 0 of 137, 1 of 190 | 618, 380, 445 |
| With it | 0 of 202, 0 of 149, 0 of 151 | 482, 349, 317 |

That version still failed a tighter test, with a seeking thread on each watcher: it released the deferred raises before it had recorded
its reply. With that order reversed, the test passed three times of three.

## The end of an overwrite taken for the size

A write recorded its end as the size of the newest generation that the node knew. A recall teaches the generation before its
announcement brings the size, so `utime` and an overwrite in between looked like a truncation, from 61,600 to 100 bytes. Omitting the
record is wrong too: the late announcement of a truncation would undo a later write. The end is now a lower bound for that announcement.
The simulator's kernel model uses `CachedSize` itself.

## The marker lost after an expulsion

An expelled node did not watch the size for descriptors that fail, and relied on the size marker. But every reply with attributes
replaces the marker. The first known path was the agent's `stat` for a pending `chown`. `fstat` and `futimens` on the descriptor did the same.

| Option | Verdict |
|---|---|
| Keep the marker in every reply | `fstat` would show it |
| Fail `fstat` and its relatives | They would also fail for every other descriptor of the node id |
| Watch the size for every readable descriptor | Chosen, and it removes a special case |

The agent is still answered before the watch exists, so its reply waits for a lease and then carries the marker.
