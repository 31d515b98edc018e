# Starting and stopping a local cluster

Tests kill and pause daemons while other clusters start on the same machine, and no launcher process stays behind.

## Addresses

A port that is free at creation may be taken while its process is dead. Ports outside the ephemeral range exclude
automatically bound sockets, but not another cluster. So each cluster also gets a random address in 127.0.0.0/8.
Selecting new ports at each start was rejected: it cannot help `cluster start`, because the other processes keep the
old configuration.

## Readiness

A TCP connection shows neither that a block server has accepted its disk, nor that the listener is ours. Polling the
cluster view would make the start of a block server depend on a live manager. The daemons instead send systemd's
readiness datagram. With other builds running (load average 57 on 32 cores), 700 nodes were up in 5.1 s and down in
1.6 s.

## Liveness

A pid file holds the pid, the start time and the boot id, so a reused pid is never signalled. Directly after
`kill -9`, a process still exists and holds its port and disk lock, and its main thread becomes a zombie before the
others have exited. A process with a pending `SIGKILL` or the exiting flag is therefore waited for; otherwise
`cluster up` would take it for running and skip it.

## Wrong guesses in the system tests

- The creator of a file was assumed to be its metanode. In a new cluster, another node applied the batches, so the
  handoff test now finds the metanode through `gyrefs stats`.
- One corrupt sector was expected to fail `cluster fsck`. The restarted block servers' shards are verified and
  repaired before fsck reads them, so only damage beyond the fault tolerance is a finding.
