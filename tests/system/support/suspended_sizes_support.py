"""Helpers that test_suspended_sizes.py shares with other test modules."""

import contextlib
import json
import os

from harness import wait_until
from system_calls import get_cached_size

RECORD = b"r" * 1000
MIN_MARKER_SIZE = 2**62


class SharedFile:
    """`writer` is an O_WRONLY descriptor on the metanode node-0, and `descriptor` has `flags` on node-1."""

    def __init__(self, cluster, name, flags=os.O_RDWR):
        self.cluster = cluster
        self.writer_path, self.path = cluster.get_paths(name)[:2]
        self.writer = os.open(self.writer_path, os.O_WRONLY | os.O_CREAT, 0o755)
        os.ftruncate(self.writer, 0)
        self.descriptor = os.open(self.path, flags)
        self.size = 0

    def extend_file(self):
        self.size += os.pwrite(self.writer, RECORD, self.size)

    def has_marker(self):
        return get_cached_size(self.descriptor) >= MIN_MARKER_SIZE

    def count_announcements(self):
        statistics = [os.getxattr(mount, "system.gyrefs.statistics") for mount in self.cluster.mounts]
        return sum(json.loads(text).get("size_announcement_count", 0) for text in statistics)

    def extend_until_unwatched(self):
        def is_extension_unannounced():
            announcement_count = self.count_announcements()
            self.extend_file()
            return self.count_announcements() == announcement_count

        wait_until(is_extension_unannounced)
        assert self.has_marker()

    def close(self):
        for descriptor in (self.writer, self.descriptor):
            with contextlib.suppress(OSError):
                os.close(descriptor)
        self.writer = self.descriptor = -1
