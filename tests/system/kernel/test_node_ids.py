"""Calls that the kernel decides from its cached inode, while local requests make it drop replies."""

import collections
import contextlib
import fcntl
import functools
import os
import shutil
import subprocess

import pytest
from harness import KIB, open_descriptor, run_concurrently, wait_until
from node_id_modes import for_one_and_two_node_ids, look_up_changed_file
from system_calls import RENAME_NOREPLACE, drop_privileges, rename_with_flags

pytestmark = pytest.mark.sanitizer


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2)


@contextlib.contextmanager
def overwrite_continuously(path):
    """Two other processes overwrite the first byte, so that the kernel drops the replies in flight."""
    program = "import os\nos.write(1, b'.')\nwhile True: os.pwrite(0, b'x', 0)"
    with contextlib.ExitStack() as stack:
        descriptor = stack.enter_context(open_descriptor(path, os.O_WRONLY))
        for _ in range(2):
            process = stack.enter_context(
                subprocess.Popen(["python3", "-c", program], stdin=descriptor, stdout=subprocess.PIPE))
            stack.callback(process.kill)
            assert process.stdout.read(1) == b"."
        yield


def copy_descriptor(descriptor):
    with open(os.memfd_create("copy"), "rb", buffering=0) as output:
        size = 0
        while count := os.sendfile(output.fileno(), descriptor, size, 1 << 30):
            size += count
        return os.pread(output.fileno(), size, 0)


def test_copy_follows_remote_append_and_truncation(cluster, tmp_path):
    local, remote = cluster.get_paths("file")
    local.write_bytes(b"x")
    with overwrite_continuously(local), open_descriptor(remote, os.O_WRONLY | os.O_APPEND) as writer:
        for index in range(30):
            os.write(writer, b"x" * 256 * KIB)
            assert shutil.copyfile(local, tmp_path / "copy").stat().st_size == index + 1 + 256 * KIB
            os.ftruncate(writer, index + 2)
            assert shutil.copyfile(local, tmp_path / "copy").read_bytes() == b"x" * (index + 2)


def test_open_descriptor_follows_remote_truncation(cluster):
    local, remote = cluster.get_paths("file")
    local.write_bytes(b"x")
    with overwrite_continuously(local), open_descriptor(local) as reader, open_descriptor(remote) as writer:
        for index in range(30):
            os.pwrite(reader, b"x" * 256 * KIB, 0)
            os.ftruncate(writer, 5000 + index)
            assert copy_descriptor(reader) == b"x" * (5000 + index)
            assert os.lseek(reader, 0, os.SEEK_END) == 5000 + index


@pytest.mark.parametrize("is_directory", [False, True], ids=["file", "directory"])
def test_access_follows_remote_chmod(cluster, is_directory):
    local, remote = cluster.get_paths("inode")
    local.mkdir() if is_directory else local.write_bytes(b"x")
    with contextlib.ExitStack() as stack:
        root = stack.enter_context(open_descriptor(cluster.mounts[0], os.O_PATH))
        if not is_directory:
            stack.enter_context(overwrite_continuously(local))
        # access sends no request of its own, so only the kernel's cached mode decides it.
        for index in range(200):
            os.chmod(remote, 0o700 if index % 2 else 0o755)
            with drop_privileges():
                assert os.access("inode", os.R_OK, dir_fd=root, effective_ids=True) == (index % 2 == 0)


@for_one_and_two_node_ids
def test_descriptors_of_two_node_ids_stay_coherent(cluster, adds_node_id):
    local, remote = cluster.get_paths("file")
    local.write_bytes(b"first")
    with open_descriptor(local) as earlier:
        os.chmod(remote, 0o600)
        look_up_changed_file(cluster, 0, "file", adds_node_id)
        with open_descriptor(local) as later:
            assert os.path.sameopenfile(earlier, later)
            content = b"first"
            for index, writer in enumerate([earlier, later] * 3):
                content = bytes([index]) * (len(content) + 3000)
                os.pwrite(writer, content, 0)
                assert copy_descriptor(earlier) == copy_descriptor(later) == content
            os.ftruncate(later, 10)
            assert copy_descriptor(earlier) == copy_descriptor(later) == content[:10]


def test_local_changes_keep_the_kernel_inode(cluster):
    path = cluster.mounts[0] / "file"
    with open_descriptor(path) as descriptor:
        os.write(descriptor, b"data")
        os.chmod(path, 0o600)
        os.truncate(path, 1)
        os.link(path, path.with_name("link"))
        os.rename(path, path.with_name("link"))
        path = path.rename(path.with_name("renamed"))
        with open_descriptor(path) as other, open_descriptor(path.with_name("link")) as linked:
            assert os.readlink(f"/proc/self/fd/{other}") == str(path)
            assert os.path.sameopenfile(descriptor, linked)
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(path)
    assert "agent_command_count" not in cluster.get_stats(0)


def test_fifo_stays_connected_after_remote_changes(cluster):
    local, remote = cluster.get_paths("fifo")
    os.mkfifo(local)
    with open_descriptor(local, os.O_RDONLY | os.O_NONBLOCK) as reader:
        os.chmod(remote, 0o600)
        remote.rename(remote.with_name("renamed"))
        with open_descriptor(local.with_name("renamed"), os.O_WRONLY | os.O_NONBLOCK) as writer:
            os.write(writer, b"data")
        assert os.read(reader, 10) == b"data"


def create_linked_file(path):
    path.touch()
    os.link(path, f"{path}.link")


@pytest.mark.parametrize("flags", [0, RENAME_NOREPLACE], ids=["replace", "noreplace"])
@pytest.mark.parametrize("create", [os.mknod, os.mkdir, os.mkfifo, create_linked_file])
def test_one_of_several_equal_renames_succeeds(make_cluster, create, flags):
    mounts = make_cluster().mounts
    task_count = 150
    for name in ["todo", "claimed"]:
        (mounts[0] / name).mkdir()
    for task in range(task_count):
        create(mounts[0] / "todo" / str(task))

    def claim_tasks(mount):
        claimed_tasks = []
        for task in range(task_count):
            with contextlib.suppress(FileNotFoundError):
                target = mount / "claimed" / str(task) if task % 2 else mount / "todo" / f"{task}.claimed"
                rename_with_flags(mount / "todo" / str(task), target, flags)
                claimed_tasks.append(task)
        return claimed_tasks

    results = run_concurrently([lambda mount=mount: claim_tasks(mount) for mount in mounts])
    assert collections.Counter(sum(results, [])) == collections.Counter(range(task_count))


@pytest.mark.parametrize("access_mode", [os.O_WRONLY, os.O_RDWR])
@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_position_after_append_under_lock_is_exact(cluster, lock, access_mode):
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(path, access_mode | os.O_CREAT | os.O_APPEND))
                       for path in cluster.get_paths("archive")]
        size = 0
        for index in range(60):
            descriptor = descriptors[index % 2]
            lock(descriptor, fcntl.LOCK_EX)
            if index % 20 == 19:
                os.ftruncate(descriptor, size := 3)
            size += os.write(descriptor, b"record")
            assert os.lseek(descriptor, 0, os.SEEK_CUR) == size
            lock(descriptor, fcntl.LOCK_UN)


def test_forgotten_nodes_leave_the_table(cluster):
    root = cluster.mounts[0]
    for index in range(50):
        (root / "tree" / str(index)).mkdir(parents=True)
        (root / "tree" / str(index) / "file").touch()
    assert cluster.get_stats(0)["kernel_node_count"] == 102
    shutil.rmtree(root / "tree")
    wait_until(lambda: cluster.get_stats(0)["kernel_node_count"] == 1)


@pytest.mark.parametrize("is_replaced", [False, True], ids=["unlink", "rename"])
def test_link_succeeds_while_other_names_of_its_source_are_removed(cluster, is_replaced):
    """The kernel refuses to link a file whose cached link count it has decremented to 0."""
    source = cluster.mounts[0] / "source"
    source.touch()

    def add_and_remove_links(directory):
        directory.mkdir()
        for _ in range(150):
            os.link(source, directory / "link")
            if is_replaced:
                (directory / "replacement").touch()
                (directory / "replacement").rename(directory / "link")
            os.unlink(directory / "link")

    run_concurrently([functools.partial(add_and_remove_links, cluster.mounts[0] / name) for name in "abc"],
                     background=[source.stat])
    assert source.stat().st_nlink == 1
