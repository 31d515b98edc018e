# A long queue of lock waiters deposes each manager in turn

Found by an independent core test, model-labelled, on release 0.5.0 with default settings. No fault is needed.

One process held a lock on a whole file for 15 s of writes, and 11,200 threads on 16 mounts each waited for their own byte range. The cluster had 13 elections in 70 s.
No thread got its lock, the holder's `pwrite` failed with EIO, and `mknod` on another node stalled for up to 10.8 s at a time.

| Waiters | Lock | Result |
|---|---|---|
| 11,200 | OFD ranges of 64 files | No election; the longest stall was 0.2 s. |
| 11,200 | OFD ranges; an idle holder unlocks after 10 s | 2 elections, and a stall of 8.3 s |
| 16,800 | `flock`; the holder unlocks after 3 s | 3 elections, a stall of 22 s, and then 250 handovers a second |
| 8,000 | The same | No election, and a stall of 2.1 s |

Each row is one run on a busy machine. The threshold depends on the processor.

## Cause, from the code

`LockService::handle_message` ends with `serve_waiters`, which visits every waiter of the file. So W arrivals cost W^2/2 steps, in the event loop that also renews the manager's lease.
Once that lease is lost, all nodes repeat their requests. The next server defers them until every member has reported, and `ShardServer::advance_rebuild` then handles all of them without a suspension.
So that server loses its lease too, however the waiters are spread over nodes.

## Fix

A message now only schedules the scan of its file's waiters, which runs once in the next turn of the event loop. The longer a scan takes, the more messages share the next one, and the lease is renewed between two scans.
The deferred requests of a rebuild share one scan too. A cancellation finds its waiter by an index.

Examining only the waiters that a message can affect, as `TokenQueue` does, would not help `flock`, where each release affects all of them, and it needs the fairness rule a second time.

**Cost:** a blocking request is granted one turn later. **What remains:** each handover still visits every waiter, so a queue of W waiters for one range takes W^2/2 steps to drain, although without blocking the manager.

Test: `MessagesThatArriveTogetherShareOneScanOfTheWaiters` bounds `lock_waiter_visit_count`. It changes no lock server, so no test covers the deferred requests of a rebuild.
The finder's script, with 11,200 waiters, passed once.
