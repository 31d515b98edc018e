# Zero-copy sends had no fallback

A model-labelled review of [the platform assumptions](../platform-assumptions.md) listed both. Unit tests then reproduced them.

| Trigger | Result | Fix |
|---|---|---|
| `pipe2`, `vmsplice` or `splice` fails, as under a seccomp filter or without free descriptors | The block server closed the connection at each send from its cache, which failed all calls on it. | `send_vectors` copies the bytes after any error but EAGAIN. A broken connection fails the copy too. |
| The buffer's pages are locked | `MADV_DONTNEED` failed, and the block server aborted. | The pages are unlocked, and the call is repeated. |

Ignoring the second failure would let the next allocation change bytes that a socket still refers to. The cost is up to four failed calls for each send in a process that cannot splice.

Tests: `SocketSendTest` and `ZeroCopyBufferTest`.
