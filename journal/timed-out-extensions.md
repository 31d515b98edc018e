# Extensions that time out

## Problem

With the block servers paused, a write of 3 bytes at the end of a 2-byte file failed with EIO. It was in the log, so `stat` and `pread` waited for
it. But the kernels of the writer and of a watcher both kept the size 2, at which libaio, io_uring and `sendfile` return 0 without a request. The write
appeared after the pause, which I14 forbids. The writer refreshed its own size after the error, but in the background, and that waited too.

The true size cannot be announced, because the write is lost if its node dies. The only cached size that is right for both outcomes is one so
high that every read sends a request: the supervisor's marker.

## Options

Only the last was built. The others were compared by counting messages.

| Option | Verdict |
|---|---|
| Set the marker on all watchers before every extension | Exact, but a second announcement and an agent call for each step of a checkpoint |
| Watchers poll with `stat`, and set the marker if that blocks | Each poll recalls the delegations of 700 writers. |
| Refuse an extension that has less than a lease period left | Exact, but after the slowest recovery (47.5 s) a call has only 7.5 s left, and would fail. |
| Set the marker before a late extension, and remove it afterwards | Any `stat` before the extension replaces the marker. Blocking those needs an end message, its ordering, and a wait between two truncations that can be a cycle. |
| Report through the metanode, which would batch the reports | It may be the node that is stalled. |
| **Report a stalled change to the holders of the open token, which hold the marker while their own `stat` waits** | Chosen. A report has no state and no end message, because I14 already makes `stat` wait for exactly the changes that matter. A change that is not stalled costs one timer. |

The first plan was one report at the timeout. That cannot reach a watcher that has just been cut off, and 700 stalled writers send 490,000
notices, which takes longer than a call may wait. So there is one at half the time too. The second is paid from the call's own time, not added to it: calls that
queue for one inode lock would otherwise add 500 ms each.

## What remains

A change that takes effect in the second half of its time depends on the second report. A watcher that is unreachable just then misses it until its lease
ends. The third and fourth options would close that gap, so it is a choice and not a limit of the kernel. The 490,000 notices were computed, not run.
A [later fix](bugs/late-extension.md) built the fourth.
