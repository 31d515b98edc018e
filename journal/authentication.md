# Authentication

## Problem

Any process that reached a port could read, write, fence and take tokens, and could make a server allocate 128 MiB with
eight bytes. The fix had to cost nothing per request, and to stay deterministic in the simulator.

## Options

None of these was benchmarked; the choice rests on the arguments below.

| Option | Verdict |
|---|---|
| TLS, or a code on every frame | It would also stop an attacker on the path, but it touches every payload byte at 60 GB/s raw. Left to IPsec or WireGuard, and stated in docs/security.md. |
| Three frames, with requests sent right behind the client's proof | Saves a round trip. But the frame size limit must then rise between two frames that one `read` may return, on a worker thread that runs ahead of the event loop. The server would also give its proof to anybody. |
| Four frames (chosen) | Each side raises its limit while the other is known to be silent, so the decoder needs no pause state. |

## Details that mattered

- A proof of the key alone is not enough. Nodes listen on unprivileged ports, so any user of a compute node can bind
  the port of a dead daemon, and relay the handshakes of its peers to a block server. The proof therefore covers the
  address that the client dialled, and the server compares it with its own. The price is that NAT does not work.
- `Runtime::get_random_number` is a Mersenne Twister, whose state can be recovered from its output. Nonces use a separate
  call, which is libsodium in a real process and the seeded generator in the simulator.
- Refusing new connections at a limit lets idle sockets lock members out, and evicting the oldest lets a fast flood do
  so. Evicting from the host with the most unauthenticated connections confines a flood to its host.
- The default key file is named after the cluster. A fixed name would make two clusters in one directory share a key, and
  the configuration's own name would break when it is copied to try a change.
- With a wrong key, a mount first retried forever, like any join. Mounts and commands now ask all managers once, and exit
  only if one refuses and none accepts, so one misconfigured manager stops nothing.
