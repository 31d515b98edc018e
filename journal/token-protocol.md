# The token protocol: streams, and a table that only releases can lower

## Problem

A broken connection leaves any request, grant, revoke or release in doubt. A revoke can overtake its grant, a
release can cross a new grant, and a shard can move. If the server ever believes that a client holds less than
the client believes, two nodes write one range.

## Options

The alternatives were compared by reasoning; only the chosen one was built.

| Option | Assessment |
|---|---|
| One call for each acquire and each revoke | Each needs its own deduplication, and the races between the two directions need a version on each range. No batching. |
| Resynchronize the whole state after each connection failure | Simple, but a reset costs up to millions of ranges. |
| **One numbered stream in each direction** | Removes loss, duplication and overtaking in one place. The rebuild and the locks use it too. |

The reply to a call carries the opposite stream, so an uncontended acquire is two frames and not four. One call
is outstanding in each direction. That batches under load without a timer, and costs a request that arrives
during a call up to one more round trip. Pipelining would remove that; a large write hides it behind its payload.

One race remains: a release that crosses a grant. Rules that keep grants away from ranges that might be in a
release fail for a read-to-write upgrade and for a release that spans gaps. So a grant carries the number of
client messages processed, and the client applies its later releases to it. The path ran 450 times in 631,729
requests (30 seeds), and with it disabled (`ignore_crossing_release`) the first seed fails.

## Mistakes found in review

- Messages in a reply first counted as transmitted unconditionally, because the caller repeats a failed call.
  A late duplicate of a call that has since succeeded breaks that: nobody reads its reply. Only a call that
  delivers new messages now counts.
- A lock conversion in one message is unsafe across failover. The old server could apply a downgrade and grant
  the range to another node while the first node still claims the write lock. Requests now only raise, and the
  client lowers before it tells the server.
- An unlock was skipped when the owner held nothing, which leaked the in-flight grant of a destroyed call.
- Pins of disjoint ranges of one key looked safe to nest. They are not: a fair queue can put a request for both
  ranges between the two.

## Cost

Examining every waiter after each release is quadratic when one writer revokes 2,000 readers, so each waiter is
linked to a single blocker. One linear term remains: the head of a convoy on one range skips the later waiters
in the index, once for each grant.

CPU time for each exact write request in the simulator, with 400,000 requests on one file. It includes client,
server, RPC and simulated network, and was measured once on a machine with a load average near twice its 32 cores:

| Writers | 16 | 700 | 2,000 |
|---|---|---|---|
| CPU time | 10 µs | 46 µs | 56 µs |
| Revokes in total | 1 | 1 | 1 |

The profile is flat, and the interval tree is about 2% of it. The growth is probably cache misses, since one
thread runs all processes; that was not verified. The range table alone takes 0.9 s for one million conflict
checks and inserts with 2,000 holders. The server's rate over real sockets has not been measured.

## Lock fairness

Strict arrival order creates deadlocks that POSIX does not have: a reader queues behind a writer, which waits for
a holder, which waits for the reader through another file or an MPI barrier. A wait-for graph cannot see the
barrier. So an owner of locks on the file never yields, and any other request yields for 2-4 s at most.
