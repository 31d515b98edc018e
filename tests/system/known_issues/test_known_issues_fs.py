"""Known issues of sizes and removed inodes. Each test asserts the result of a local disk."""

import contextlib
import os
import stat

import pytest
from harness import open_descriptor, wait_until
from known_issue_fs_support import get_error_number


@pytest.mark.xfail(reason="the kernel reports neither the open of a FIFO nor an O_PATH descriptor",
                   raises=AssertionError, strict=True)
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
