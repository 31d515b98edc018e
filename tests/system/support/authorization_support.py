"""Helpers that test_authorization.py shares with other test modules."""

import functools
import os
import random
import stat
import time

from harness import open_descriptor, run_concurrently
from users import User, impersonate

USER_ID, OTHER_USER_ID, GROUP_ID = 1001, 1002, 2001
MEMBER = User(USER_ID, (GROUP_ID,))


def create_inode(path, mode, user_id=0, group_id=0):
    os.mkdir(path) if stat.S_ISDIR(mode) else os.mknod(path, mode)
    os.chown(path, user_id, group_id)
    os.chmod(path, mode)


def verify_group_member_is_not_refused(local, remote, modes):
    """A member of GROUP_ID links and unlinks a file, while `remote` applies `modes` to its directory."""
    create_inode(remote / "directory", stat.S_IFDIR | modes[0], OTHER_USER_ID, GROUP_ID)
    create_inode(remote / "directory/file", stat.S_IFREG | 0o600, USER_ID)

    def change_entries():
        with impersonate(MEMBER):
            try:
                os.link("file", "link", src_dir_fd=parent, dst_dir_fd=parent)
                os.unlink("link", dir_fd=parent)
            except OSError as error:
                raise AssertionError(error) from error

    def change_mode(mode):
        time.sleep(random.uniform(0, 0.02))
        (remote / "directory").chmod(mode)

    with open_descriptor(local / "directory", os.O_PATH) as parent:
        for mode in modes * 100:
            run_concurrently([functools.partial(change_mode, mode)], background=[change_entries])
