"""Makes system calls as a user with supplementary groups and capabilities."""

import contextlib
import ctypes
import os
from dataclasses import dataclass

from system_calls import LIBC, raise_if_failed

CAP_CHOWN, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH, CAP_FOWNER, CAP_FSETID = 1, 2, 4, 8, 16
LINUX_CAPABILITY_VERSION_3 = 0x20080522


@dataclass(frozen=True)
class User:
    """The primary group has the same id as the user."""

    user_id: int
    supplementary_group_ids: tuple = ()
    capabilities: int = 0


ROOT = User(0)


@contextlib.contextmanager
def impersonate(user, extra_capabilities=0):
    """Makes the calling thread, which must be root, act as `user`. The groups apply to all threads."""
    if user == ROOT:
        yield
        return
    header = (ctypes.c_uint32 * 2)(LINUX_CAPABILITY_VERSION_3, 0)
    # The effective, permitted and inheritable sets of the capabilities 0-31, and then of the others.
    original_sets = (ctypes.c_uint32 * 6)()
    raise_if_failed(LIBC.capget(header, original_sets))
    os.setgroups(user.supplementary_group_ids)
    LIBC.setfsgid(user.user_id)
    LIBC.setfsuid(user.user_id)
    sets = (ctypes.c_uint32 * 6)(user.capabilities | extra_capabilities, *original_sets[1:3], 0,
                                 *original_sets[4:])
    raise_if_failed(LIBC.capset(header, sets))
    try:
        yield
    finally:
        raise_if_failed(LIBC.capset(header, original_sets))
        LIBC.setfsuid(0)
        LIBC.setfsgid(0)
        os.setgroups([])
