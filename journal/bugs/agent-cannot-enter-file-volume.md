# The agent cannot enter the bind mount of a file

An independent test of the kernel adapter, model-labelled, gave a container single files as volumes, and unmounted on the host. After a remote truncation, a locked
append left the position 10001 instead of 101, `sendfile` gave EIO, and a new private mapping SIGBUS.

Cause: [the search](agent-cannot-reach-detached-mount.md) finds these mounts, but `enter_mount_at` needs a directory, relative to which it opens handles.

No fix was run. By reading, `open_by_handle_at` refuses an `O_PATH` descriptor of the file, and any other `open` causes an OPEN request, which can wait for the correction
itself. A fix to try: for a command on the node itself, open each found path with `O_PATH`, and use the one for which `has_node_id` holds, as `open_node_through` does.

Test: `test_sendfile_from_a_file_volume_follows_a_remote_truncation_after_an_unmount` is an expected failure.

Closed by `fa2fb147`: see [the end of a mount](../end-of-a-mount.md).
