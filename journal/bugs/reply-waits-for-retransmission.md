# After a network outage, a reply waits for an old retransmission

## Symptom

All links were cut for 45 s during a checkpoint on 12 mounts. Most calls ended within 3 s of the repair, but one to three writes took 55 s or more in each of three runs, which is `operation_timeout`. No node had lapsed.

## Cause

The time was in one shard write that started after the repair. `ss` showed the block server's end of that connection with 448 unacknowledged bytes, seven retransmissions, and the next one 8 s away.
The client had no call in progress during the outage, so it had sent no ping and had kept the connection. The new reply was queued behind the lost segment. A bulk connection may be silent
for 30 s while the control connection answers, so the client waited.

The first guess was a backoff at the client's end. There, a ping without an answer had closed each connection with a call after 3 s.

## Fix

Each socket has a `TCP_USER_TIMEOUT` of 30 s, so the kernel ends such a connection during the outage. A shorter value would also end the connections to a block server that does not read because its disk is slow.

No test covers it, because the outage must last longer than 30 s. In two runs with it, the longest calls took 47.5 and 47.2 s.
