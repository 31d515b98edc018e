# Runtime and RPC

All figures are from `rpc_benchmark` (1 s for each workload, echo over loopback, both directions counted) on a
32-vCPU virtual machine. Compilers ran at the same time, with load averages from 2 to 40, so differences below a
factor of 2 are noise unless stated. They should be measured again on a quiet machine.

## The roofline

A C program with two processes and one TCP connection, one run each:

| Variant | Result |
|---|---|
| 40-byte round trip, blocking | 119 µs |
| The same on one CPU | 24 µs |
| The same, both sides polling | 18 µs |
| One-way stream of 1 MiB writes | 2.6 GB/s |

Waking an idle virtual CPU costs about 50 µs, far more than the system calls.

## Small calls: poll briefly before sleeping

The first version took 147 µs for a round trip on the idle machine, against a goal of 50. The wrong guess was that
system calls and coroutine frames would dominate: a call to the process's own server, which has all of the RPC
layer and no kernel, takes 2.3 µs, and the two processes pinned to one CPU take 41 µs.

| Option | Median round trip |
|---|---|
| Sleep in `epoll_wait` | 147 and 131 µs with idle CPUs; 37, 123 and 27 µs under load |
| Poll for up to 200 µs | 33 µs; 37, 49 and 41 µs alternating with the three runs under load |

Under load the CPUs are already awake, so polling gains nothing there, and hundreds of nodes on one machine must not
pay for it. The loop therefore polls only if its previous wait was short, yields between polls, and stops polling
for 100 times the duration of any yield that let another thread run. Six benchmarks confined to four CPUs made
59,000, 45,000 and 61,000 control calls/s with polling, and 56,000, 38,000 and 75,000 without: no visible cost. Their
1 MiB calls on four connections made 951, 1,063 and 1,202 calls/s with polling, and 1,689, 1,002 and 2,367 without.
That may be a real cost, but calls to the own server, which never wait, varied by a factor of 2 between the same
runs. Polling is on, and `spin_duration = 0` turns it off. It has not been compared on a file system workload.

## Large buffers: jemalloc

With glibc's allocator, freed payloads went back to the kernel and were faulted in again. One run each, with only the
allocator changed:

| Workload | glibc | jemalloc |
|---|---|---|
| 1 MiB, one connection | 1.0 GB/s, 128,000 faults | 2.0 GB/s, 2,800 faults |
| 1 MiB, four connections | 2.3 GB/s, 296,000 faults | 7.6 GB/s, 9,200 faults |
| 4 MiB, four connections | 2.6 GB/s, 353,000 faults | 5.6 GB/s, 93,000 faults |
| Resident after 6 idle seconds | 7.2 MiB | 8.0 MiB |

jemalloc only purges during allocation unless it has a background thread, so it gets one. A buffer pool of our own
was not built: it would need its own trimming timer and would not cover coroutine frames or strings.

## Bulk lane

The workers share one Asio context, so a slow `post_to_worker` job does not stall particular connections. The cost is
one thread hop for each received frame: a 4 KiB bulk call takes 98-330 µs. Sends of up to 64 KiB stay on the event loop
to avoid a second hop. Not tried: reading small bulk frames on the event loop too. Asio registers a descriptor for
input permanently, so the socket would have to move between contexts for each large payload.

## Failure detection

A deadline on the last received frame gives false failures in two cases: the caller was paused, or the ping waits
behind payloads. Counting checks instead of time solves the first. For the second, counting acknowledged bytes was
rejected, because the kernel of a paused peer keeps acknowledging until its buffer is full. A silent bulk connection
pings on the control lane instead.

## Handshake

Sending requests behind the hello would save a round trip for each connection. Waiting for the reply was chosen
because an abandoned connection whose hello arrives late then carries no requests, so the server can forget a session
as soon as it has no connection and no running call. It also leaves room for a challenge and response.

## Simulator speed

Each process has at most one pending event, at its next deadline, in one ordered queue, so idle processes cost
nothing. 2,000 processes that each call one server once a second ran 60 virtual seconds (120,000 calls, 1.2 million
events) in 1.3 s and 22 MiB.
