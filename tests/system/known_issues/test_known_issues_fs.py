"""Known issues of sizes and removed inodes. Each test asserts the result of a local disk."""

import contextlib
import errno
import os
import stat

import pytest
from aborted_calls_support import abort_change, kill_with_supervisor
from harness import open_descriptor, wait_until
from known_issue_fs_support import get_error_number
from stalled_extensions_support import read_with_sendfile
from system_calls import open_on_failing_node


@pytest.mark.xfail(reason="no living node knows of the extension, and a read at the end sends no request",
                   raises=AssertionError, strict=False)
def test_copy_does_not_miss_the_extension_of_a_dead_writer(make_cluster):
    cluster = make_cluster(nodes=3, managers=1, block_servers=3, lease_duration="12s")
    paths = cluster.get_paths("file")
    with (open_descriptor(paths[0]) as metanode_file, open_on_failing_node(paths[1]) as writer,
          open_descriptor(paths[2], os.O_RDONLY) as watcher):
        # Makes node-0 the metanode.
        os.fchmod(metanode_file, 0o600)
        os.write(writer, b"ab")
        # Without its delegation, the writer reports no size before the metanode has answered.
        os.fstat(watcher)
        abort_change(cluster, lambda: os.write(writer, b"cde"),
                     lambda: kill_with_supervisor(cluster, "node-1"))
        copied_size = read_with_sendfile(watcher)
        assert copied_size in (os.fstat(watcher).st_size - 2, -errno.EIO)


@pytest.mark.xfail(reason="the kernel reports neither the open of a FIFO nor an O_PATH descriptor",
                   raises=AssertionError, strict=False)
@pytest.mark.parametrize("file_type, flags, remover_index", ids=["fifo", "path_descriptor", "directory"],
                         argvalues=[(stat.S_IFIFO, os.O_RDWR, 1), (stat.S_IFREG, os.O_PATH, 0),
                                    (stat.S_IFDIR, os.O_PATH, 1)])
def test_removed_inode_can_be_changed_through_its_descriptor(make_cluster, file_type, flags, remover_index):
    paths = make_cluster(nodes=2, managers=1, block_servers=3).get_paths("entry")
    path = paths[0]
    create_entry, remove_entry = (os.mkdir, os.rmdir) if file_type == stat.S_IFDIR else (os.mknod, os.unlink)
    create_entry(path, file_type | 0o644)
    with open_descriptor(path, flags) as descriptor:
        remove_entry(paths[remover_index])
        with contextlib.suppress(AssertionError):
            wait_until(lambda: get_error_number(os.listxattr, f"/proc/self/fd/{descriptor}") != 0, timeout=5)
        assert get_error_number(os.chmod, f"/proc/self/fd/{descriptor}", 0o600) == 0
