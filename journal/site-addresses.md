# Failure groups, host names and addresses of a real site

Each problem was reproduced with one network namespace for each host. The fixes are `3e383a8a` and `79a01cbc`. The rejected options were not built.

## One machine in two failure groups

The default failure group is the text of the host. Five hosts with two addresses each made ten groups, so `status` said "2 tolerated", and the
failure of two hosts gave `EIO`. `rack 1` and `Rack 1` had the same effect.

| Option | Verdict |
|---|---|
| Merge such groups automatically | The groups determine the placement of metadata, so existing disks would be misread. |
| Refuse when a block server starts | It cannot tell a new cluster from an existing one, which must keep running. |
| **Refuse in `format` and `disk add`, and report in `status`** | Chosen. `format` runs on the host of the disk, so it sees that host's addresses. |

`disk add` runs before the new server, so it asks the running ones for their addresses. `status` compares boot ids and network namespaces, which needs no
lookup. A split is a warning and leaves the health unchanged: the groups cannot change, so a degraded state would be permanent and hide real faults.
Explicit groups on one machine stay allowed, for local clusters and for disk enclosures.

## A dead name server

glibc asks the second name server after 5 s, and a connection times out after 3.2 s. Each attempt started a new lookup, so none succeeded, and a write
failed after 13 s. Asio also runs all lookups on one thread, so a cache on top of it would have needed 5 s for each host in turn.

Now a process has one cache, each lookup has a thread, and an old result serves until a new one arrives. A lookup cannot be cancelled, so its thread is
detached and never touches the event loop; a caller polls, which only the first lookup of a name needs. A longer connection timeout was rejected, because it
would slow every failover. A resolver library such as c-ares bypasses `nsswitch.conf`.

## A changed address

A node kept joining with its old address, and was expelled 4 times in 90 s. Now it unmounts and exits with a message, and systemd restarts it. It does so only once
its address is gone and another one has a route to a manager, so a link that goes down and up ends nothing. Listening on the new address without an unmount
would be better, and needs a replaceable listener in `RpcServer` and in the metrics endpoint.
