"""Known issues of removed inodes and mappings. Each test asserts the result of a local disk."""

import contextlib
import errno
import os
import sqlite3
import stat

import pytest
from acl_support import ACCESS_ACL, encode_acl
from harness import open_descriptor, wait_until
from known_issue_fs_support import get_error_number
from known_issue_support import mark_known_issue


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


def execute_sql(path, statement):
    """Returns the rows, or the message of an error."""
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        try:
            return connection.execute(statement).fetchall()
        except sqlite3.OperationalError as error:
            return str(error)


@mark_known_issue("the index of a write-ahead log needs a writable shared mapping", strict=True)
def test_database_is_readable_after_a_request_for_wal_mode(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1)
    path = cluster.mounts[0] / "runs.db"
    execute_sql(path, "CREATE TABLE runs AS SELECT 1")
    execute_sql(path, "PRAGMA journal_mode=WAL")
    assert execute_sql(path, "SELECT * FROM runs") == [(1,)]


@mark_known_issue("the kernel reports no O_PATH descriptor, and answers from its cached ACL", strict=True)
def test_path_descriptor_shows_the_removal_of_an_acl_by_another_node(make_cluster):
    local_path, remote_path = make_cluster(nodes=2, block_servers=3, managers=1).get_paths("file")
    os.mknod(remote_path)
    os.setxattr(remote_path, ACCESS_ACL, encode_acl(users=[(1234, 6)]))
    with open_descriptor(local_path, os.O_PATH) as descriptor:
        os.getxattr(f"/proc/self/fd/{descriptor}", ACCESS_ACL)
        os.removexattr(remote_path, ACCESS_ACL)
        assert get_error_number(os.getxattr, f"/proc/self/fd/{descriptor}", ACCESS_ACL) == errno.ENODATA
