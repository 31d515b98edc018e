"""The workload for POSIX ACLs."""

import os
import struct
import time

from audit_kernel_client import USER_ID, KernelClient

ACL_VERSION = 2
OWNER, NAMED_USER, GROUP, MASK, OTHER = 0x01, 0x02, 0x04, 0x10, 0x20
ACL_FILES = ["mode-file", "mode-directory"]
# Whether USER_ID, a member of the file's group, has access, and the tag, permissions and id of each entry
# after the owner's. The mask of one ACL, taken as the group's bits of a file without one, would give access.
ACLS = [(True, [(NAMED_USER, 7, USER_ID), (GROUP, 0, -1), (MASK, 7, -1), (OTHER, 0, -1)]),
        (True, [(GROUP, 7, -1), (OTHER, 0, -1)]),
        (False, [(NAMED_USER, 0, USER_ID), (GROUP, 7, -1), (MASK, 7, -1), (OTHER, 7, -1)]),
        (False, [(NAMED_USER, 7, USER_ID + 1), (GROUP, 0, -1), (MASK, 7, -1), (OTHER, 0, -1)]),
        (False, [(GROUP, 0, -1), (OTHER, 0, -1)])]


class AclClient(KernelClient):
    def create_files(self) -> None:
        super().create_files()
        for name in ACL_FILES:
            os.chown(self._directory / name, -1, USER_ID)

    def change_acl(self) -> None:
        name, (is_granted, entries) = self._random.choice(ACL_FILES), self._random.choice(ACLS)
        value = struct.pack("<I", ACL_VERSION) + b"".join(struct.pack("<HHi", *entry)
                                                          for entry in [(OWNER, 7, -1), *entries])
        path = self._get_path(name)
        with self._record("permit", name, value=is_granted):
            os.setxattr(path, "system.posix_acl_access", value)
        time.sleep(self._random.expovariate(self._random.choice([0.3, 10, 10])))
