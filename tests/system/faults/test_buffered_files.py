"""A write to a buffered file may return from memory. A reader gets it or EIO, and synced bytes survive."""

import ctypes
import errno
import json
import os
import random
from concurrent.futures import ProcessPoolExecutor

import pytest
from buffered_files_support import BLOCK_SIZE, WRITE_BUFFER_SIZE, write_until_buffered
from fault_support import SHORT_LEASE, Recording, get_nodes_with_errors
from harness import KIB, MIB, get_error_message, open_descriptor, run_gyrefs, wait_until
from known_issue_support import is_successful, mark_known_issue
from system_calls import expect_error
from users import User, impersonate

pytestmark = pytest.mark.fixed_expulsion_timeout
ATTRIBUTE = "system.gyrefs.write_mode"


@pytest.fixture
def cluster(make_cluster):
    """No timer flushes, and the root directory is buffered."""
    cluster = make_cluster(nodes=2, managers=1, block_servers=3, lease_duration=SHORT_LEASE,
                           flush_interval="1m", expulsion_timeout=None, write_buffer_size=WRITE_BUFFER_SIZE)
    run_gyrefs("policy", "set", cluster.mounts[0], "write_mode=buffered")
    return cluster


@pytest.fixture
def client():
    """A process for the descriptors on node-0, because exec would flush them."""
    with ProcessPoolExecutor(1) as executor:
        yield lambda *arguments: executor.submit(*arguments).result()


def get_policy(path):
    return json.loads(run_gyrefs("policy", "get", path, "--json").stdout)


def test_new_files_inherit_the_policy(cluster):
    local, remote = cluster.get_paths("directory")
    local.mkdir()
    (local / "first").touch()
    assert run_gyrefs("policy", "get", remote / "first").stdout == "write_mode=buffered\n"
    result = run_gyrefs("policy", "set", remote, "write_mode=durable", "--json")
    assert json.loads(result.stdout) == get_policy(local) == {"write_mode": "durable"}
    (local / "second").touch()
    modes = [get_policy(remote / name)["write_mode"] for name in ("first", "second")]
    assert modes == ["buffered", "durable"]
    assert os.listxattr(local) == []


def test_bad_input_changes_no_policy(cluster, tmp_path_factory):
    mount = cluster.mounts[0]
    (mount / "file").touch()
    for path, setting, message in [(mount, "write_mode=fast", "is neither"), (mount, "durable", "is neither"),
                                   (mount / "file", "write_mode=durable", "is not a directory"),
                                   (mount / "absent", "write_mode=durable", "No such file"),
                                   (tmp_path_factory.mktemp("local"), "write_mode=durable", "not a GyreFS")]:
        assert message in get_error_message("policy", "set", path, setting)
    with expect_error(errno.EINVAL):
        os.setxattr(mount, ATTRIBUTE, b"fast")
    assert get_policy(mount) == get_policy(mount / "file") == {"write_mode": "buffered"}


def test_only_the_owner_changes_a_policy(cluster):
    directory = cluster.mounts[0] / "directory"
    directory.mkdir()
    directory.chmod(0o777)
    os.chown(directory, 1001, 1001)
    with open_descriptor(directory, os.O_RDONLY) as descriptor:
        with impersonate(User(1002)), expect_error(errno.EPERM):
            os.setxattr(descriptor, ATTRIBUTE, b"durable")
        with impersonate(User(1001)):
            os.setxattr(descriptor, ATTRIBUTE, b"durable")
    assert get_policy(directory) == {"write_mode": "durable"}


def test_both_nodes_see_each_write(cluster):
    local_path, remote_path = cluster.get_paths("file")
    generator = random.Random(1)
    expected = bytearray()
    with open_descriptor(local_path) as writer, open_descriptor(remote_path, os.O_RDONLY) as reader:
        for index in range(1, 601):
            data = generator.randbytes(generator.choice([1, 512, BLOCK_SIZE, 70 * KIB] * 8 + [MIB]))
            offset = max(0, len(expected) + generator.choice([0, 0, 5000, -100, -300 * KIB]))
            expected.extend(bytes(max(0, offset - len(expected))))
            expected[offset:offset + len(data)] = data
            os.pwrite(writer, data, offset)
            assert os.fstat(reader if index % 7 == 0 else writer).st_size == len(expected)
            begin = max(0, offset - BLOCK_SIZE)
            descriptor = reader if index % 100 == 0 else writer
            assert os.pread(descriptor, 2 * MIB, begin) == expected[begin:][:2 * MIB]
    assert remote_path.read_bytes() == expected
    assert cluster.get_stats(0)["buffered_write_count"] > 0


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_WRONLY | os.O_APPEND], ids=["write", "append"])
def test_crash_leaves_an_error_and_the_synced_bytes(cluster, client, flags):
    local_path, remote_path = cluster.get_paths("file")
    descriptor = client(os.open, local_path, flags | os.O_CREAT)
    synced_size = client(write_until_buffered, cluster.mounts[0], descriptor) * BLOCK_SIZE
    client(os.fsync, descriptor)
    size = synced_size + client(write_until_buffered, cluster.mounts[0], descriptor) * BLOCK_SIZE
    cluster.kill("node-0")
    with open_descriptor(remote_path) as reader:
        assert os.pread(reader, synced_size, 0) == b"b" * synced_size
        with expect_error(errno.EIO):
            os.pread(reader, 1, size - 1)
        assert os.fstat(reader).st_size >= size
        os.ftruncate(reader, synced_size)
    assert remote_path.read_bytes() == b"b" * synced_size


@pytest.mark.parametrize("cause", ["close", "remote_fsync", "remote_read", "synchronous_write"])
def test_synchronized_writes_survive_a_crash(cluster, client, cause):
    local_path, remote_path = cluster.get_paths("file")
    descriptor = client(os.open, local_path, os.O_WRONLY | os.O_CREAT)
    size = client(write_until_buffered, cluster.mounts[0], descriptor) * BLOCK_SIZE
    if cause == "close":
        client(os.close, descriptor)
    elif cause == "synchronous_write":
        size += client(os.pwritev, descriptor, [b"b"], size, os.RWF_DSYNC)
    else:
        with open_descriptor(remote_path, os.O_RDONLY) as reader:
            os.fsync(reader) if cause == "remote_fsync" else os.pread(reader, 1, size - 1)
    cluster.kill("node-0")
    assert remote_path.read_bytes() == b"b" * size


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_WRONLY], ids=["readable", "unreadable"])
def test_lapse_fails_the_descriptors_of_a_file_with_lost_writes(cluster, client, flags):
    local, remote = cluster.mounts
    synced, unsynced = (client(os.open, local / name, flags | os.O_CREAT) for name in ("synced", "unsynced"))
    sizes = [client(write_until_buffered, local, descriptor) * BLOCK_SIZE
             for descriptor in (synced, unsynced)]
    client(os.fsync, synced)
    try:
        cluster.pause("node-0")
        with open_descriptor(remote / "unsynced") as reader, expect_error(errno.EIO):
            os.pread(reader, 1, sizes[1] - 1)
    finally:
        cluster.resume("node-0")
    wait_until(lambda: cluster.get_stats(0)["resumption_count"] == 1)
    for call in [(os.write, unsynced, b"x"), (os.fsync, unsynced), (os.close, unsynced)]:
        with expect_error(errno.EIO):
            client(*call)
    client(os.write, synced, b"b")
    client(os.close, synced)
    assert (remote / "synced").read_bytes() == b"b" * (sizes[0] + 1)
    (local / "unsynced").write_bytes(b"new")
    assert (remote / "unsynced").read_bytes() == b"new"


def test_recorded_history_has_no_violation(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, write_buffer_size=WRITE_BUFFER_SIZE)
    run_gyrefs("policy", "set", cluster.mounts[0], "write_mode=buffered")
    with Recording(cluster.mounts, tmp_path / "history") as recording:
        recording.wait_for_progress()
        assert not get_nodes_with_errors(recording.check())
    assert sum(cluster.get_stats(index).get("buffered_write_count", 0) for index in range(3)) > 0


def write_and_synchronize_file_system(path, data):
    """Leaves the file open, because `close` would make it durable."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    for offset in range(0, len(data), BLOCK_SIZE):
        os.write(descriptor, data[offset:offset + BLOCK_SIZE])
    assert ctypes.CDLL(None).syncfs(descriptor) == 0


@pytest.mark.parametrize("write_buffer_size", [
    None,
    pytest.param(WRITE_BUFFER_SIZE, marks=mark_known_issue("the kernel sends no request for syncfs")),
])
def test_writes_before_syncfs_survive_a_crash(make_cluster, client, write_buffer_size):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3, flush_interval="1m",
                           write_buffer_size=write_buffer_size)
    cluster.expects_clean_fsck = write_buffer_size is None
    note = run_gyrefs("policy", "set", cluster.mounts[0], "write_mode=buffered").stderr
    assert "write_buffer_size" in note and "syncfs" in note
    local, remote = cluster.get_paths("file")
    data = random.Random(1).randbytes(20 * BLOCK_SIZE)
    client(write_and_synchronize_file_system, local, data)
    cluster.kill("node-0")
    assert is_successful(remote.read_bytes) and remote.read_bytes() == data
