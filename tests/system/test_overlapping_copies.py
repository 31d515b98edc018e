"""copy_file_range within one file, for which the kernel has two node ids."""

import errno
import os

from harness import open_descriptor
from system_calls import expect_error
from test_foreign_truncation import paths as foreign_paths  # noqa: F401


def test_copy_between_hard_links_refuses_only_overlapping_ranges(foreign_paths):  # noqa: F811
    local, remote = foreign_paths
    remote.write_bytes(b"01234567")
    os.link(remote, remote.with_name("link"))
    with open_descriptor(local) as source, open_descriptor(local.with_name("link")) as target:
        for source_offset, target_offset in [(0, 3), (3, 0), (2, 2)]:
            with expect_error(errno.EINVAL):
                os.copy_file_range(source, target, 4, source_offset, target_offset)
        assert remote.read_bytes() == b"01234567"
        assert os.copy_file_range(source, target, 2, 0, 2) == 2
        assert os.copy_file_range(source, target, 2, 6, 4) == 2
        assert os.copy_file_range(source, target, 100, 0, 8) == 8
    assert remote.read_bytes() == b"01016767" * 2
