# Two more confusions of a system call and an io_uring entry

**Found by** an independent client test, model-labelled, without a fault.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A linked `RWF_APPEND` write overwrote another node's record. | It started while its thread was in `sendfile` or `splice` of other descriptors, and the daemon took every request of such a thread for that call. | The descriptor of these calls must have the file. A check of the data was [undone](sendfile-takes-finished-ring-flags.md). | `test_entry_that_starts_during_a_system_call_keeps_its_flags` |
| A write from a changing buffer got EMSGSIZE or EINTR. | The buffer was read once for the registers, and once for a finished entry with the same address. Only the second read matched. | An entry with the address of the call's buffer does not override the registers. | `test_finished_entry_with_the_same_buffer_does_not_fail_a_write` |

**Cost:** each WRITE of `sendfile` or `splice` looks up the inode of the output descriptor.
