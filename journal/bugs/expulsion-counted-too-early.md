# A test counted expulsions before the node had logged its own

`test_file_is_readable_although_its_writer_cannot_flush` failed once in CI, at a load average of about 200. The reader got the right bytes, and the manager had
expelled exactly one node. But `get_expelled_nodes` looks for the line that a node logs when it rejoins, which came 42 ms after the recovery that released the reader.

Nothing orders those two events, so the test was wrong. It now waits until a node has logged that line, and keeps its assertion, workload and limits.
`test_fault_zombie.py` had the same assumption. The other callers assert an upper bound on the set.
