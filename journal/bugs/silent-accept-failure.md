# A server without free descriptors logged nothing

A model-labelled review found that the listener repeated a failed `accept4` every 100 ms without a message or counter. `prlimit` on a block server reproduced it: clients waited, and its log gave no cause.

The listener now passes the error to its owner as it does a wrong preamble. The server logs "cannot accept a connection" with the reason once a minute, and counts each attempt in `rpc_refused_connections`.
It still recovers by itself when descriptors are free. There is no cost.

Test: `test_server_without_a_free_descriptor_logs_that_and_recovers`.

## Two further leads of that review

Both were only read, and nothing was changed.

- The notification queue of `BlockingThreadPool` has no thread limit. It starts a thread only for a waiting notification, at most one each millisecond, and survives a failed start.
  A limit would deadlock, because a notification can stay blocked until a later one has finished.
- `unshare`, the `open` of `/proc/thread-self/fd`, the `mmap` of a receive buffer and the supervisor's `pwrite` to its shared memory abort if they fail, and print the failed call. They fail without memory,
  or under a limit on address space or file size. A failed allocation ends the process too, and the cluster recovers from either as from a killed node.
