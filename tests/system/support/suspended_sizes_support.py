"""Helpers that test_suspended_sizes.py shares with other test modules."""

import contextlib
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from system_calls import get_cached_size

RECORD = b"r" * 1000
MIN_MARKER_SIZE = 2**62
# A metanode names a slow watcher only of a file with 8 watchers.
SLOW_LINK_SETTINGS = {"nodes": 9, "managers": 1, "block_servers": 3}


class SharedFile:
    """`writer` is an O_WRONLY descriptor on the metanode node-0, and `descriptor` has `flags` on node-1."""

    def __init__(self, cluster, name, flags=os.O_RDWR):
        self.cluster = cluster
        self.writer_path, self.path = cluster.get_paths(name)[:2]
        self.writer = os.open(self.writer_path, os.O_WRONLY | os.O_CREAT, 0o755)
        os.ftruncate(self.writer, 0)
        # This takes the metanode role, which a truncation to the current size does not.
        os.fchmod(self.writer, 0o755)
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


class SlowLink:
    """Makes node-1 a slow watcher, which sets the marker of each file at its next announcement.

    The cluster needs SLOW_LINK_SETTINGS. The verdict lasts for a minute after `renew_verdict`.
    """

    def __init__(self, cluster):
        # O_APPEND keeps node-1 a watcher of this file.
        self.file = SharedFile(cluster, "watched", os.O_RDWR | os.O_APPEND)
        self.descriptors = [os.open(path, os.O_RDONLY) for path in cluster.get_paths("watched")[2:]]
        self.renew_verdict()

    def renew_verdict(self):
        with contextlib.closing(SharedFile(self.file.cluster, "probe")) as probe:
            for _ in range(20):
                self.file.extend_file()
                # The marker follows the answer to an announcement.
                if any(probe.extend_file() or time.sleep(0.01) or probe.has_marker() for _ in range(10)):
                    return
                self.delay_announcement()
        raise AssertionError("node-1 is not slow after 20 delayed announcements")

    def delay_announcement(self):
        with ThreadPoolExecutor(1) as executor:
            self.file.cluster.pause("node-1")
            try:
                extension = executor.submit(self.file.extend_file)
                time.sleep(1.1)
            finally:
                self.file.cluster.resume("node-1")
            extension.result()

    def close(self):
        self.file.close()
        for descriptor in self.descriptors:
            os.close(descriptor)
