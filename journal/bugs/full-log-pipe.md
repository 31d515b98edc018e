# A full log pipe expelled a healthy node

The documents listed it as a limit, and a model-labelled review as a broken promise. The event loop wrote each log message with a blocking call, and also renews the lease.
A reader that stopped for 3.75 s, such as a stalled journal or a pager, got the node expelled, and its writable descriptors failed for good.

| Option | Assessment |
|---|---|
| `O_NONBLOCK` on standard error | It changes the open file of every process that shares it, such as the user's shell. |
| A writer thread | It also covers a log file on a hung disk. But a crash loses the last messages, unless the event loop waits for that thread, which costs it two thread switches for each message. |
| Drop what does not fit | A short stall loses messages. |
| **`poll` before each write, and a backlog of 1 MiB** | A message is written at once as before if there is space. The backlog follows with the next message, or within 1 s. |

Beyond the backlog, messages are dropped, and a later line gives their number. A process that exits normally waits until its backlog is written. The cost is one `poll` for each message, and a timer each second.

A log file on a hung disk still blocks. So can a pipe or terminal that fills between the `poll` and the `write`.

Test: `test_node_with_a_full_log_serves_and_logs_later`, with a pipe and with a socket.
