# A test whose server answered no keepalives

`LinuxRpcTest.ServesOwnAndOtherRuntimes` failed once in CI, under ASan, at nice 10 and a load average of 130. All 16 calls of one client ended with "the peer does not answer keepalives".

The first guess was that the client took its own lack of processor time for the peer's silence. To tell the two sides apart, the threads of one side ran at nice 19 on a core with a busy loop:

| Starved threads | Old test | New test |
|---|---|---|
| The client's event loop and workers | Passed in 41 s | Passed in 25 s |
| The server's event loop | The same 16 failures | Passed in 14 s |

So the guess was wrong: the client counts silence in its own ticks. The server was silent for `peer_timeout`, and the error was right. The test's second client runs on the server's event loop,
where it allocated and filled 64 MiB, mostly within a few turns that do not poll the sockets.

The test now creates its payloads before the server starts. Its calls, sizes, lanes, timeouts and assertions are the same. A longer `lease_duration` would not have helped, because `peer_timeout` ends at 4 s.
