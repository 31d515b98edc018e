# Observability

## The metrics endpoint

A node may use 12 threads and 32 MiB, and 700 nodes must fit on one machine.

| Option | Assessment |
|---|---|
| prometheus-cpp | Not built. Debian's package brings the civetweb server with its own threads, and the library has its own registry. `Metrics` belongs to the event loop, so each scrape would cross threads and convert one registry to the other. |
| HTTP on the RPC port, selected by the first four bytes | Not built. It needs no port, but it puts an unauthenticated parser on a port that must be authenticated, and a firewall cannot separate the two. |
| Boost.Beast on the existing event loop | Chosen. No thread, no lock and no new package. |

One measurement of a node of a local cluster, on an overloaded machine:

| | Threads | Anonymous memory | File-backed memory |
|---|---|---|---|
| Endpoint off, just restarted | 7 | 1,352 KiB | 11,992 KiB |
| Endpoint on, after a few calls | 7 | 1,428 KiB | 12,488 KiB |
| After 200 scrapes | 7 | 1,484 KiB | 12,552 KiB |

A scrape had 110 lines and 9,629 bytes, and took 0.46 ms, including the Python client and the connection.

Nodes are not listed in the configuration, and several daemons share a host, so an address for each process would need an
option in every unit file and mount line. One `metrics_port` with "first free port" needs one key. Its cost is that
daemons can exchange ports, so each sample carries a `process` label. The endpoint is off by default, because it has no
authentication.

Gauges are callbacks that run at a scrape. Stored values would be outdated exactly when they matter: a lease margin
that is set at each renewal never falls when renewals stop.

## The text format

The format was first written by hand, in 98 lines. prometheus-cpp's core library now serializes it: the conversion fills its
`MetricFamily` structures on the event loop, so it needs neither the library's registry nor a thread. Samples are now doubles,
which is what Prometheus stores anyway. The library does not validate UTF-8, so label values still pass through the JSON library.

Two parts stay as they were:

| Part | Why the library's version was not taken (from reading it; not measured) |
|---|---|
| The HTTP endpoint, on Boost.Beast | `Exposer` starts civetweb's threads. Each scrape would wait for the event loop from there, which deadlocks at shutdown unless it gets a timeout of its own, and a few idle connections occupy all workers. |
| `Histogram`, 35 lines | `gyrefs stats` prints percentiles with an error of 1/8, which takes about 250 buckets. The library has no percentile, and searches its bounds for each request. Ours indexes by the leading bits. |

## Waiters

The token servers already listed their waiters, but that misses the commonest stall. A `stat` or an `open` of a file
whose metanode or last writer is paused waits for a call, not for a token. In one trial with a paused writer, two of the
three waits were calls. The command therefore also asks every member for its pending calls. A member that does not answer
within 2 s is marked as unresponsive, which identifies a paused holder long before its lease ends.

The first version named the member's incarnation in that call. Every member refused it, because a caller without an
incarnation counts as fenced, and all of them were shown as unresponsive.

Files have no parent pointer. A search of the tree is slow and would itself block on the paused node. Instead the inode
cache keeps the directory and name of the last lookup, which needs no I/O and is bounded with the cache.

The first failing lock test also exposed a bug: a node that stopped answered a waiting lock call with `EINTR`, which the
kernel turned into errno 512 for the application. It now answers `ENOTCONN`.

## Scrub

A scrub as a job on the leader needs a job table, a progress query, cancellation, and a restart after a failover. With a
cursor in the request, the command drives steps of one second, and all four follow without state on the leader.

A background scrub that starts at the first region with each leader never finishes if leaders change more often than its
interval. A stored cursor would change the format of the region table. Instead a region's id selects one of 1,024 slots
of the interval, and the wall clock selects the current slot. The cost is that slots during an outage are skipped for one
cycle.
