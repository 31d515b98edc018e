"""A node that rejoins after an expulsion keeps each lock that no other node has taken or tested."""

import ctypes
import errno
import fcntl
import subprocess
import time

import pytest
from harness import open_descriptor, wait_until
from lost_locks_support import (LOCK_STATEMENTS, MKDIR_STATEMENT, OPEN_STATEMENT, Interpreter,
                                acquire_and_release_locks, pause_until_recovered)
from system_calls import call_fcntl_lock, expect_error

PAUSE_SECONDS = 40
H5F_ACC_TRUNC = 2
HDF5_PROGRAM = """
import ctypes
library, identifier = ctypes.CDLL("libhdf5_serial.so.103"), ctypes.c_int64
library.H5Fopen.restype = identifier
file = identifier(library.H5Fopen(f"{root}/file.h5".encode(), 0, identifier(0)))
assert file.value >= 0
"""


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, lost_lock_timeout="0s")


def is_locked(path, family):
    with open_descriptor(path) as descriptor:
        try:
            (fcntl.flock if family == "flock" else fcntl.lockf)(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def create_hdf5_file(path):
    library, identifier = ctypes.CDLL("libhdf5_serial.so.103"), ctypes.c_int64
    library.H5Fcreate.restype = identifier
    file = library.H5Fcreate(bytes(path), H5F_ACC_TRUNC, identifier(0), identifier(0))
    assert library.H5Fclose(identifier(file)) == 0


def test_uncontended_locks_of_applications_survive_a_long_pause(make_cluster):
    cluster = make_cluster(nodes=2)
    root, other_root = cluster.mounts
    create_hdf5_file(other_root / "file.h5")
    with (Interpreter(root) as hdf5_reader, Interpreter(root) as sqlite_client,
          subprocess.Popen(["flock", root / "lock", "sh", "-c", f"echo; read line; touch {root}/result"],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE) as command):
        command.stdout.readline()
        hdf5_reader.run_statements(f"exec({HDF5_PROGRAM!r})")
        sqlite_client.run_statements("database = sqlite3.connect(f'{root}/db', isolation_level=None)",
                                     "database.execute('CREATE TABLE runs(state)')",
                                     "database.execute('BEGIN IMMEDIATE')")
        start_time = time.monotonic()
        with pause_until_recovered(cluster):
            time.sleep(max(0, start_time + PAUSE_SECONDS - time.monotonic()))
        (root / "directory").mkdir()
        locks = [("file.h5", "flock"), ("lock", "flock"), ("db", "posix")]
        assert [is_locked(other_root / name, family) for name, family in locks] == [True] * len(locks)
        hdf5_reader.run_statements("assert library.H5Oexists_by_name(file, b'/', identifier(0)) > 0",
                                   "assert library.H5Fclose(file) == 0")
        # The writable descriptor has failed, so the client must connect again.
        sqlite_client.run_statements("database.close()", "database = sqlite3.connect(f'{root}/db')",
                                     "database.execute('INSERT INTO runs VALUES (1)')", "database.commit()")
        command.communicate(b"\n")
        assert command.returncode == 0
        assert [is_locked(other_root / name, family) for name, family in locks] == [False] * len(locks)
    assert "lost_lock_refusal_count" not in cluster.get_stats(0)


@pytest.mark.sanitizer
@pytest.mark.parametrize("family", LOCK_STATEMENTS)
def test_lock_survives_repeated_expulsions_and_ends_with_its_failed_descriptor(cluster, family):
    other_path = cluster.mounts[1] / "lock"
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS[family])
        for index in range(2):
            with pause_until_recovered(cluster):
                pass
            holder.run_statements(f"os.mkdir(f'{{root}}/{index}')")
            assert is_locked(other_path, family)
        assert holder.get_error("os.write(lock, b'data')") == errno.EIO
        holder.get_error("os.close(lock)")
        assert not is_locked(other_path, family)
    assert cluster.get_stats(0)["reclaimed_lock_count"] == 2


def test_reclaimed_posix_lock_belongs_to_every_descriptor_of_its_process(cluster):
    with Interpreter(cluster.mounts[0]) as holder, open_descriptor(cluster.mounts[1] / "lock") as contender:
        holder.run_statements(OPEN_STATEMENT, "fcntl.lockf(lock, fcntl.LOCK_SH, 30)",
                              "fcntl.lockf(lock, fcntl.LOCK_EX, 10, 10)")
        with pause_until_recovered(cluster):
            for lock_type, start in [(fcntl.LOCK_SH, 0), (fcntl.LOCK_EX, 30)]:
                fcntl.lockf(contender, lock_type | fcntl.LOCK_NB, 10, start)
            fcntl.lockf(contender, fcntl.LOCK_UN)
        holder.run_statements("second = os.open(f'{root}/lock', os.O_RDWR)")
        assert call_fcntl_lock(contender, fcntl.F_GETLK, fcntl.F_RDLCK) == (fcntl.F_WRLCK, 10, 10)
        holder.run_statements("fcntl.lockf(second, fcntl.LOCK_EX | fcntl.LOCK_NB, 30)",
                              "fcntl.lockf(lock, fcntl.LOCK_UN, 20)")
        assert call_fcntl_lock(contender, fcntl.F_GETLK, fcntl.F_WRLCK) == (fcntl.F_WRLCK, 20, 10)


@pytest.mark.parametrize("contention", ["released_lock", "query"])
def test_lock_that_another_node_has_found_free_is_lost(cluster, contention):
    other_path = cluster.mounts[1] / "lock"
    with Interpreter(cluster.mounts[0]) as holder, Interpreter(cluster.mounts[0]) as other_holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["posix"])
        other_holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"])
        with pause_until_recovered(cluster), open_descriptor(other_path) as contender:
            if contention == "query":
                assert call_fcntl_lock(contender, fcntl.F_GETLK, fcntl.F_RDLCK)[0] == fcntl.F_UNLCK
            else:
                fcntl.lockf(contender, fcntl.LOCK_SH, 1, 1000)
        assert holder.get_error(MKDIR_STATEMENT) == errno.EIO
        assert holder.get_error("os.close(lock)") == errno.EIO
        other_holder.run_statements(MKDIR_STATEMENT)
        assert is_locked(other_path, "flock") and not is_locked(other_path, "posix")


def test_lock_is_lost_with_the_memory_of_its_server(make_cluster):
    cluster = make_cluster(nodes=2, managers=1, lost_lock_timeout="0s")
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"])
        with pause_until_recovered(cluster):
            acquire_and_release_locks(cluster.mounts[1] / "lock")
            cluster.restart("manager-0")
        assert holder.get_error(MKDIR_STATEMENT) == errno.EIO


@pytest.mark.parametrize("statement", ["os.close(lock)", "fcntl.flock(lock, fcntl.LOCK_UN)"])
def test_lock_that_is_released_during_the_expulsion_is_not_reclaimed(cluster, statement):
    other_path = cluster.mounts[1] / "lock"
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"])
        with pause_until_recovered(cluster):
            print(statement, file=holder.process.stdin, flush=True)
        holder.process.stdout.readline()
        holder.run_statements(MKDIR_STATEMENT)
        wait_until(lambda: not is_locked(other_path, "flock"))


def test_read_during_the_reclaim_waits_for_it(cluster):
    (cluster.mounts[1] / "lock").write_bytes(b"data")
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements("lock = os.open(f'{root}/lock', os.O_RDONLY)",
                              "fcntl.flock(lock, fcntl.LOCK_SH)")
        with pause_until_recovered(cluster):
            print("assert os.pread(lock, 4, 0) == b'data'", file=holder.process.stdin, flush=True)
        assert holder.process.stdout.readline() == "0\n"
        with open_descriptor(cluster.mounts[1] / "lock") as contender, expect_error(errno.EAGAIN):
            fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
        holder.run_statements(LOCK_STATEMENTS["flock"])
