"""Each user of the kernel's cached size, on a node that has replaced that size by the marker."""

import array
import contextlib
import ctypes
import errno
import fcntl
import itertools
import mmap
import os
import resource
import signal
import subprocess
import termios
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from containers import Program
from harness import KIB, MIB, open_descriptor, run_concurrently, wait_until
from size_publication_support import (read_asynchronously, read_through_pipe, read_with_copy_file_range,
                                      read_with_sendfile)
from suspended_sizes_support import RECORD, SLOW_LINK_SETTINGS, SharedFile, SlowLink
from system_calls import (call_fcntl_lock, drop_privileges, expect_error, get_cached_size, submit_io_uring,
                          submit_libaio)


def make_readers(copy_path):
    """Returns a function for each way to read up to 4 KiB at an offset."""
    return {
        "pread": lambda descriptor, offset: os.pread(descriptor, 4 * KIB, offset),
        "libaio": lambda descriptor, offset: read_asynchronously(submit_libaio, descriptor, offset),
        "io_uring": lambda descriptor, offset: read_asynchronously(submit_io_uring, descriptor, offset),
        "copy_file_range":
            lambda descriptor, offset: read_with_copy_file_range(descriptor, offset, copy_path),
        "sendfile": read_with_sendfile,
        "splice": lambda descriptor, offset: read_through_pipe(
            lambda pipe: os.splice(descriptor, pipe, 4 * KIB, offset_src=offset)),
    }


@pytest.fixture
def cluster(request, make_cluster):
    return make_cluster(**SLOW_LINK_SETTINGS, disk_size="128MiB",
                        lease_duration=getattr(request, "param", "60s"))


@pytest.fixture
def slow_link(cluster):
    with contextlib.closing(SlowLink(cluster)) as link:
        yield link


@pytest.fixture
def make_marked_file(cluster, slow_link, request):
    indexes = itertools.count()

    def create_marked_file(flags=os.O_RDWR):
        slow_link.renew_verdict()
        file = SharedFile(cluster, f"file-{next(indexes)}", flags)
        request.addfinalizer(file.close)
        file.extend_until_unwatched()
        return file

    return create_marked_file


@pytest.fixture
def file(make_marked_file):
    return make_marked_file()


def run_in_child(function):
    """Returns 0, the errno value of an OSError, or the negated number of a fatal signal."""
    pid = os.fork()
    if pid == 0:
        exit_code = 255
        try:
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            for signal_number in (signal.SIGXFSZ, signal.SIGBUS):
                signal.signal(signal_number, signal.SIG_DFL)
            function()
            exit_code = 0
        except OSError as error:
            exit_code = error.errno
        finally:
            os._exit(exit_code)
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])


def run_with_file_size_limit(function):
    return run_in_child(lambda: (resource.setrlimit(resource.RLIMIT_FSIZE, (MIB, MIB)), function()))


def test_calls_of_a_rank_keep_the_marker_and_cause_no_announcement(file):
    announcement_count = file.count_announcements()
    for _ in range(50):
        file.extend_file()
        assert os.pread(file.descriptor, MIB, file.size - 10) == RECORD[:10]
        call_fcntl_lock(file.descriptor, fcntl.F_SETLK, fcntl.F_WRLCK, file.size, 1)
        file.size += os.pwrite(file.descriptor, RECORD, file.size)
        os.fsync(file.descriptor)
        assert file.has_marker()
    assert file.count_announcements() == announcement_count
    assert os.readlink(f"/proc/self/fd/{file.descriptor}") == str(file.path)


def test_stat_keeps_the_marker_of_a_file_without_a_local_writer(make_marked_file):
    file = make_marked_file(os.O_RDONLY)
    announcement_count = file.count_announcements()
    for _ in range(50):
        file.extend_file()
        assert os.fstat(file.descriptor).st_size == file.path.stat().st_size == file.size
        assert file.has_marker()
    assert file.count_announcements() == announcement_count


def test_stat_of_a_file_with_a_local_writer_is_not_answered_under_the_marker(file):
    """A truncation can start before the reply, and some kernels then return their cached size."""
    assert os.fstat(file.descriptor).st_size == file.size == get_cached_size(file.descriptor)


def test_each_read_call_sees_each_remote_change_of_the_size(cluster, make_marked_file):
    changes = {
        "pwrite": (lambda file: os.pwrite(file.writer, b"new", file.size), b"rrnew"),
        "append": (lambda file: os.pwritev(file.writer, [b"new"], 0, os.RWF_APPEND), b"rrnew"),
        "fallocate": (lambda file: os.posix_fallocate(file.writer, file.size, 3), b"rr\0\0\0"),
        "extension": (lambda file: os.ftruncate(file.writer, file.size + 3), b"rr\0\0\0"),
        "truncation": (lambda file: os.ftruncate(file.writer, file.size - 1), b"r"),
    }
    for reader_name, read_block in make_readers(cluster.mounts[1] / "copy").items():
        for change_name, (change_size, expected) in changes.items():
            file = make_marked_file()
            change_size(file)
            assert file.has_marker()
            assert read_block(file.descriptor, file.size - 2) == expected, (reader_name, change_name)
        file = make_marked_file()
        assert read_block(file.descriptor, file.size + MIB) == b"", reader_name
        assert os.lseek(file.descriptor, 0, os.SEEK_END) == file.size


def test_seeks_return_the_true_size(file):
    assert os.lseek(file.descriptor, 0, os.SEEK_HOLE) == file.size
    with expect_error(errno.ENXIO):
        os.lseek(file.descriptor, file.size, os.SEEK_DATA)
    assert file.has_marker()
    assert os.lseek(file.descriptor, 0, os.SEEK_END) == file.size == get_cached_size(file.descriptor)
    file.extend_file()
    assert get_cached_size(file.descriptor) >= file.size
    file.extend_until_unwatched()
    assert os.lseek(file.descriptor, -1, os.SEEK_END) == file.size - 1


def test_cached_last_page_is_dropped_before_the_marker(file):
    assert read_with_sendfile(file.descriptor, file.size - 1) == b"r"
    old_size, file.size = file.size, MIB
    file.extend_until_unwatched()
    os.ftruncate(file.writer, old_size)
    assert read_with_sendfile(file.descriptor, old_size - 1) == b"r"


def test_page_fault_beyond_the_end_raises_sigbus(file):
    os.ftruncate(file.writer, MIB)
    with mmap.mmap(file.descriptor, MIB, mmap.MAP_PRIVATE) as mapping:
        os.ftruncate(file.writer, file.size)
        assert file.has_marker()
        assert run_in_child(lambda: mapping[MIB - 1]) == -signal.SIGBUS
        assert mapping[file.size - 1] == RECORD[0]


def test_append_at_the_marker_has_the_true_offset_and_position(make_marked_file):
    file = make_marked_file()
    fcntl.fcntl(file.descriptor, fcntl.F_SETFL, os.O_APPEND)
    os.write(file.descriptor, b"new")
    assert os.lseek(file.descriptor, 0, os.SEEK_CUR) == file.size + 3
    assert read_with_sendfile(file.descriptor, file.size - 1) == b"rnew"
    file = make_marked_file()
    os.pwritev(file.descriptor, [b"new"], -1, os.RWF_APPEND)
    os.write(file.descriptor, b"er")
    assert read_with_sendfile(file.descriptor, file.size - 1) == b"rnewer"


def test_lock_relative_to_the_end_covers_the_true_range(make_marked_file):
    for start, length, expected_start, expected_length in [(0, 0, 0, 0), (-5, 3, -5, 3), (2, -4, -2, 4)]:
        file = make_marked_file()
        fcntl.lockf(file.descriptor, fcntl.LOCK_EX, length, start, os.SEEK_END)
        assert call_fcntl_lock(file.writer, fcntl.F_OFD_GETLK, fcntl.F_WRLCK) == (
            fcntl.F_WRLCK, file.size + expected_start, expected_length)


def test_replies_with_attributes_leave_no_stale_size(make_marked_file):
    def change_mode_remotely(file):
        file.writer_path.chmod(0o700)
        with drop_privileges(), expect_error(errno.EACCES):
            os.open(f"/proc/self/fd/{file.descriptor}", os.O_RDONLY)
        assert file.has_marker()

    for call in (lambda file: os.fchmod(file.descriptor, 0o600), lambda file: os.utime(file.descriptor),
                 lambda file: os.ftruncate(file.descriptor, file.size),
                 lambda file: os.posix_fallocate(file.descriptor, 0, file.size),
                 lambda file: os.link(file.path, file.path.with_suffix(".link")),
                 lambda file: os.rename(file.path, file.path.with_suffix(".renamed")),
                 lambda file: os.access(file.path, os.R_OK), lambda file: os.chown(file.writer_path, 1, 1),
                 change_mode_remotely):
        # A permission check removes the marker of a file that is open for writing.
        file = make_marked_file(os.O_RDONLY if call is change_mode_remotely else os.O_RDWR)
        call(file)
        file.extend_file()
        assert read_asynchronously(submit_libaio, file.descriptor, file.size - 1) == b"r"
        assert read_with_sendfile(file.descriptor, file.size - 1) == b"r"


def test_append_at_the_marker_fails_once_without_effect(file):
    buffer = ctypes.create_string_buffer(b"x")
    fcntl.fcntl(file.descriptor, fcntl.F_SETFL, os.O_APPEND)
    assert submit_libaio(True, file.descriptor, buffer, 1, 0) == -errno.EINTR
    for _ in range(50):
        assert get_cached_size(file.descriptor) == file.size
        file.extend_file()


def test_removed_file_gets_its_exact_size(file):
    file.path.unlink()
    file.extend_file()
    assert os.lseek(file.descriptor, 0, os.SEEK_END) == file.size


def test_last_page_is_readable_while_a_local_write_extends_the_file(make_marked_file):
    def extend_on_both_nodes():
        file.size += os.pwrite(file.descriptor, RECORD, file.size)
        file.extend_file()

    def read_last_page():
        initial_size = file.size
        wait_until(lambda: file.size > initial_size)
        assert set(read_with_sendfile(file.descriptor, file.size - 1)) == set(RECORD)

    for _ in range(20):
        file = make_marked_file()
        run_concurrently([read_last_page], background=[extend_on_both_nodes])


def test_concurrent_transitions_show_no_marker_and_no_stale_end(file):
    def extend_file():
        for _ in range(200):
            file.extend_file()
            file.size += os.pwrite(file.descriptor, RECORD, file.size)

    def check_call(get_size):
        size = file.size
        # The other thread or the next announcement may start a transition during the call.
        if file.has_marker() or size % 7 == 0:
            assert size <= get_size(size) <= file.size + len(RECORD)

    def read_end_of_file(size):
        data = read_with_sendfile(file.descriptor, size - 1)
        assert data == b"r" * len(data)
        return size - 1 + len(data)

    run_concurrently([extend_file], background=[
        lambda: check_call(lambda _: os.lseek(file.descriptor, 0, os.SEEK_END)),
        lambda: check_call(lambda _: file.path.stat().st_size),
        lambda: check_call(read_end_of_file),
        lambda: os.pwrite(file.descriptor, RECORD, 0)])


def test_descriptor_of_a_process_with_a_file_size_limit_prevents_the_marker(file):
    def append_after_extensions():
        descriptor = os.open(file.path, os.O_WRONLY)
        for _ in range(100):
            file.extend_file()
        os.pwritev(descriptor, [b"x"], 0, os.RWF_APPEND)

    assert run_with_file_size_limit(append_after_extensions) == 0


def test_append_descriptor_keeps_the_cached_size_exact(file):
    with open_descriptor(file.path, os.O_WRONLY | os.O_APPEND) as descriptor:
        for _ in range(50):
            assert get_cached_size(descriptor) == file.size
            file.extend_file()


def test_program_runs_after_the_last_close(file):
    os.ftruncate(file.writer, 0)
    with open("/bin/true", "rb") as program:
        os.pwrite(file.writer, program.read(), 0)
    assert file.has_marker()
    file.close()
    subprocess.run([file.path], check=True)


def test_overlay_copies_up_the_true_contents(file, tmp_path):
    for name in ("upper", "work", "merged"):
        (tmp_path / name).mkdir()
    options = f"lowerdir={file.path.parent},upperdir=upper,workdir=work"
    script = f"mount -t overlay -o {options} none merged && printf x >>merged/{file.path.name}"
    subprocess.run(["unshare", "--mount", "sh", "-c", script], cwd=tmp_path, check=True)
    assert (tmp_path / "upper" / file.path.name).read_bytes() == b"r" * file.size + b"x"


def test_paused_node_with_the_marker_delays_no_extension(cluster, file):
    cluster.pause("node-1")
    with ThreadPoolExecutor(1) as executor:
        try:
            executor.submit(lambda: [file.extend_file() for _ in range(20)]).result(timeout=10)
        finally:
            cluster.resume("node-1")
    assert read_with_sendfile(file.descriptor, file.size - 1) == b"r"


@pytest.mark.parametrize("cluster", ["3s"], indirect=True)
def test_expelled_node_reports_no_stale_end_of_file(cluster, file):
    cluster.pause("node-1")
    try:
        # chown waits for the expulsion of each paused node that has the file open.
        os.fchown(file.writer, 1, 1)
        file.extend_file()
    finally:
        cluster.resume("node-1")
    wait_until(lambda: cluster.get_stats(1)["expulsion_count"] > 0)
    assert file.path.read_bytes() == b"r" * file.size
    with expect_error(errno.EIO):
        read_with_sendfile(file.descriptor, file.size - 1)


def test_fionread_returns_a_size_that_the_file_has_had(file):
    byte_count = array.array("i", [0])
    fcntl.ioctl(file.descriptor, termios.FIONREAD, byte_count)
    assert byte_count[0] in range(len(RECORD), file.size + 1, len(RECORD))


def test_slow_reader_has_the_marker_until_it_recovers(make_cluster):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3, lease_duration="60s")
    with contextlib.closing(SharedFile(cluster, "file", os.O_RDONLY)) as file:
        def stall_reader():
            os.kill(cluster.pids["node-1"], signal.SIGSTOP)
            time.sleep(0.4)
            os.kill(cluster.pids["node-1"], signal.SIGCONT)
            time.sleep(0.02)

        run_concurrently([file.extend_until_unwatched], background=[stall_reader])
        wait_until(lambda: not file.has_marker())
        assert get_cached_size(file.descriptor) == file.size
        file.extend_file()
        assert get_cached_size(file.descriptor) == file.size


def test_writer_of_another_user_without_a_file_size_limit_permits_the_marker(cluster, slow_link):
    """The daemon may lack CAP_SYS_RESOURCE, which prlimit needs for such a process."""
    with contextlib.closing(SharedFile(cluster, "file")) as file, Program() as program:
        file.path.chmod(0o666)
        program.run_statements(f"os.chdir('{file.path.parent}'); os.setuid(65534)")
        program.run_statements("descriptor = os.open('file', os.O_RDWR)")
        file.extend_until_unwatched()
