"""The query behind `gyrefs inspect` needs the permission to read its file."""

import errno
import json
import os

from harness import open_descriptor
from system_calls import expect_error
from users import CAP_DAC_READ_SEARCH, ROOT, User, impersonate

OWNER_ID, GROUP_ID, OTHER_ID = 1001, 2001, 1002


def get_inspected_inode(descriptor, user):
    with impersonate(user):
        return json.loads(os.getxattr(descriptor, "system.gyrefs.inspection.0"))["inode"]


def test_only_a_reader_inspects_a_file(make_cluster):
    cluster = make_cluster(nodes=1)
    with open_descriptor(cluster.mounts[0] / "private") as descriptor:
        os.fchown(descriptor, OWNER_ID, GROUP_ID)
        os.fchmod(descriptor, 0o640)
        for user in (ROOT, User(OWNER_ID), User(OTHER_ID, (GROUP_ID,)),
                     User(OTHER_ID, capabilities=CAP_DAC_READ_SEARCH)):
            assert get_inspected_inode(descriptor, user) == os.fstat(descriptor).st_ino
        with expect_error(errno.EACCES):
            get_inspected_inode(descriptor, User(OTHER_ID))
