# A SETATTR reply undid an announced size

**Found by** an independent kernel test, model-labelled. While a process outside the daemon's PID namespace called `futimens`, 30 of 2,601 reads with libaio, io_uring or `copy_file_range`
missed a remote append that had returned. `caab361` does the same.

## Cause

The kernel applies the size in a SETATTR reply unconditionally, and a raise cannot wait for the thread id 0. The daemon repeated the raise once the inode lock was free, but had answered the announcement before that.

## Fix

An announcement of a higher size now waits until the agent, or a later request, has got the inode lock, and then repeats the raise. To wait for the agent alone, as the tester had suggested,
would be a cycle by reading: the next SETATTR can hold that lock while it waits for the announcement.

The tester's script then had no miss in 1,626 such reads.

## Cost and remainder

An extension that races with such a reply waits for one agent command. The wait ends 4 s after the reply, or after 1 s if a page READ is pending, because the holder of the lock may depend on the announcement.
A thread that is delayed for longer, or a daemon without an agent, still has the gap. We [reproduced and fixed the first](foreign-reply-timeout.md) later.

**Test:** `test_asynchronous_read_sees_a_remote_append_during_attribute_changes`.

## Zeros in the last page

Open, suspected from reading and then reproduced. A delayed process outside the daemon's PID namespace calls `futimens` in a loop, while another node appends single bytes. `splice` returned 1 to 4 zeros in place of appended bytes.
Without `futimens`, it returned none in 3 runs of 10 s. The probable cause, which we did not trace: the late SETATTR reply lowers the cached size, and the kernel zeroes the rest of the last page while `splice` refers to it.
No fix was tried, and a mapping was not tested.

`test_splice_returns_no_zeros_during_attribute_changes_outside_the_pid_namespace` is the expected failure, and failed in 9 of 10 runs.

Since `822319f6`, the daemon [refuses this set-up](../unsupported-callers.md).
