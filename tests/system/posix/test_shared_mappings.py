"""allow_read_only_mappings."""

import errno
import mmap
import os
import random

import pytest
from harness import KIB, MIB, Cluster, open_descriptor
from old_kernel import OldKernelCluster
from system_calls import expect_error


@pytest.fixture(params=[Cluster, OldKernelCluster], ids=["default", "linux-4.18"])
def cluster(request, make_cluster):
    return make_cluster(cluster_type=request.param, nodes=2, block_servers=3, managers=1,
                        allow_read_only_mappings=True)


def test_mapping_shows_the_writes_of_every_node(cluster):
    paths = cluster.get_paths("file")
    generator = random.Random(1)
    expected = bytearray(generator.randbytes(MIB + 100))
    paths[1].write_bytes(expected)
    with (open_descriptor(paths[0], os.O_RDONLY) as descriptor,
          mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ) as mapping):
        for path in paths * 3:
            assert mapping[:] == expected == os.pread(descriptor, 2 * MIB, 0)
            offset = generator.randrange(MIB - 10 * KIB)
            expected[offset:offset + 10 * KIB] = data = generator.randbytes(10 * KIB)
            with open_descriptor(path, os.O_WRONLY) as writer:
                os.pwrite(writer, data, offset)
        assert mapping[:] == expected


def test_mapping_that_can_become_writable_is_refused(cluster):
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"data")
    for protection in (mmap.PROT_READ, mmap.PROT_READ | mmap.PROT_WRITE):
        with open_descriptor(path) as descriptor, expect_error(errno.ENODEV):
            mmap.mmap(descriptor, 0, mmap.MAP_SHARED, protection)


def test_pages_of_a_growing_log_are_not_cached(cluster):
    local, remote = cluster.get_paths("log")
    with open_descriptor(remote, os.O_WRONLY | os.O_CREAT | os.O_APPEND) as writer:
        os.write(writer, b"0")
        with open_descriptor(local, os.O_RDONLY) as reader:
            for index in range(3):
                assert os.read(reader, 10) == b"%d" % index
                os.write(writer, b"%d" % (index + 1))
    assert "page_invalidation_count" not in cluster.get_stats(0)
    with (open_descriptor(local, os.O_RDONLY) as reader,
          mmap.mmap(reader, 0, access=mmap.ACCESS_READ) as mapping):
        assert mapping[:] == b"0123"
