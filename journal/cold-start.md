# Starting hundreds of machines at once

## Problem

`8f8e13f` did not start on 700 one-core machines. After three minutes there was no leader, and a machine had 23,000 sockets.
[`SettingsCheck`](cluster-settings.md) made each of 1,400 processes connect to all 700 block servers, and again after each failure to
learn its reason. After 2 s it discarded all answers and connections, and started again. So under load no round finished, and the
rounds were the load. Each reply also had the name, group and size of all 700 disks.

The check must keep its rule: without a leader, only more than half of the failure groups accept or refuse a process. A block server
whose disk is zeroed, has format 1 or has the previous lease opens it only after an acceptance. In a migration that is every server, so
no leader can exist yet.

## Options

Only the last one was built here.

| Option | Verdict |
|---|---|
| Ask the first five servers | A prototype started the 700 machines three times of three. Rejected: three hosts define the settings, the asking process picks them from its own file, and their outage blocks the start. |
| A majority of a random sample | Rejected. With 1,400 samples, a large minority of wrong files wins some of them. |
| Everybody waits for the leader | Rejected. A migration never ends, and a wrong key is never named, because a refused handshake does not show who leads. |
| Everybody collects a majority, with few calls at a time and kept answers | Safe, and it ends. Rejected: still 1,400 x 351 connections. |
| An accepted process vouches for others | Rejected. One that survives a change of the lease would spread the old settings for ever. |
| The managers collect the majority for everybody | Chosen: 3 x 351 connections. |

## Rules of the chosen design

- The managers are asked first. In a running cluster, a mount or `status` then opens three connections for the check.
- Every other process also asks a fixed sample of 16 servers. That is a real majority up to 31 groups, so a small cluster needs no manager, as before.
- Each refusal adds two servers to the sample. It dies out if less than half refuse. Otherwise it grows to a real majority, and the process exits with the reason.
- A manager's majority only accepts, and expires after 5 s. Managers do not adopt each other's, which would renew it for ever.
- No timeout ends a call, and an agreement is kept. Refusals are not: wrong files that are corrected one after another would add up to a majority against a correct process.
- A reply omits the values if the digests are equal. `RpcClient` keeps the error of a handshake, which saves the second connection.

The protocol version is unchanged. A manager of `8f8e13f` collects no majority, so a change of the lease on more than 31 groups needs a newer one.

## Other steps that grow with the square

They were found by reading each loop over disks or members. Their gains were not measured one by one.

| Step | Finding |
|---|---|
| `statfs` | Each call probed all replica sets: 3,500 requests to 700 servers, from each node that runs `df`. Now the leader does it once for all waiting calls. A node does it itself only if that call fails, or a metadata area has become full or free. Sampling was rejected, because `df -i` would be an estimate. |
| Disk table fetch of a block server without a lease | Six new random servers each second, on connections that stay open for 60 s. The sample now moves by one server. |
| View deltas | One changed disk sent the states of all disks to all members. A delta now has only the changed ones, except for members of `8f8e13f`. |
| The settings digest | Both ends compute it for each connection, from all disks. Its 2,100 CRC calls were 23% of the simulated start, and are now one. |
| Catch-up, probes | Only within a placement group, or after a report. Unchanged. |
| Fence tables, join replies | Their size grows with the cluster, but there is one for each server and expulsion, or for each join. Unchanged. |
| `status` | One call to each block server, from one process. Only its settings check changed. |

## Measurements

256 virtual machines with one core, each with a block server and a node, and three with a manager. The network is a tunnel on the same core. All daemons start at a barrier on new disks,
and the time ends when `statfs` works on every mount. `8f8e13f` ran once, last. It does start at this size.

| Version | Start, s | Connection attempts of a machine: median, maximum | CPU s of a machine: median, maximum |
|---|---|---|---|
| `8f8e13f` | 11.8 | 1,231, 3,168 | 3.8, 6.9 |
| New | 7.6 | 144, 891 | 1.0, 4.4 |
| New | 8.0 | 120, 900 | 1.0, 4.9 |
| New | 6.7 | 125, 895 | 0.9, 4.0 |

The first and third new start were followed by a forecast cycle with a checkpoint of 18 GB, at 1,810 and 1,917 MB/s, with every byte
verified and no expulsion. A simultaneous `df` on all machines took 0.8 s and opened no connection. `status` took 0.5 and 0.7 s, with 262 connections.
The leader was elected within 1 s in those two starts; the rest of the time was not examined.

The start of 700 separate machines was not repeated. In the simulator, 700 servers and 700 nodes made 55,058 connection attempts until
10 s after the last `statfs`, or 79 for each machine. A change of the lease on 700 servers took 30,561.

## Naming another protocol version

A server of version 3 or later sends both versions in its refusal. One of version 2 closes the connection at the unknown preamble, so `status` showed it as
down. Speaking version 2 to be certain would need its frame encoder. Instead the client reports a connection that is closed before the first reply
as "version 2 or older, or exiting". That is no refusal, since a restarting cluster must not end a mount.
