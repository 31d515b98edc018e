"""The format of POSIX ACLs in extended attributes."""

import struct

ACCESS_ACL, DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"
ACL_USER_OBJ, ACL_USER, ACL_GROUP_OBJ, ACL_GROUP, ACL_MASK, ACL_OTHER = 1, 2, 4, 8, 16, 32


def encode_acl(owner=7, users=(), group=0, groups=(), mask=7, other=0):
    """`users` and `groups` are pairs of an id and its permissions. A `mask` of None omits that entry."""
    entries = [(ACL_USER_OBJ, owner, -1), *((ACL_USER, bits, number) for number, bits in users),
               (ACL_GROUP_OBJ, group, -1), *((ACL_GROUP, bits, number) for number, bits in groups),
               *([] if mask is None else [(ACL_MASK, mask, -1)]), (ACL_OTHER, other, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
