# A log file on a hung disk blocked its daemon

A model-labelled review suspected it, and [the fix for pipes](full-log-pipe.md) had left it. We reproduced it with a log file on the paused mount of a second cluster: the node logged its expulsion, and never rejoined.
`poll` reports every regular file as writable, so the event loop blocked in `write`.

A writer thread now replaces the `poll` and the periodic flush. The backlog of 1 MiB stays. The thread that logs waits for its message, so that a crash does not lose it, but for at most 50 ms in each second.
A limit for each message would add up: a leader logs several messages for each of 700 nodes.

The cost is one thread for each process, and two thread switches for each message. A crash loses the messages behind one that took longer. A normal exit still waits for the backlog.

Test: `test_node_with_a_hung_log_file_serves_and_logs_later`.
