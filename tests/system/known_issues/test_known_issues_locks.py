"""Open bugs of locks and of write-only files. Each test asserts the result of a local disk."""

import fcntl
import os
import resource
import struct
import time

import pytest
from harness import MIB, open_descriptor, wait_until
from known_issue_support import is_successful, mark_known_issue
from lock_owners_support import close_descriptor_of_waiter, is_byte_locked, start_second_waiter
from lost_locks_support import (LOCK_STATEMENTS, OPEN_STATEMENT, Interpreter, drop_locks_of_first_node,
                                is_detached_worker_terminated)
from system_calls import get_cached_size

APPEND_FLAGS = os.O_WRONLY | os.O_APPEND | os.O_CREAT


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1)


@mark_known_issue("the kernel does not forward the lock, and may refuse the BPF filter")
def test_two_nodes_do_not_both_lock_a_directory(cluster):
    with (open_descriptor(cluster.mounts[0], os.O_RDONLY) as first,
          open_descriptor(cluster.mounts[1], os.O_RDONLY) as second):
        assert not all(is_successful(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                       for descriptor in (first, second))


@mark_known_issue("the kernel does not forward the lease, and may refuse the BPF filter")
def test_read_lease_is_refused_while_another_node_writes(cluster):
    path, other_path = cluster.get_paths("file")
    with open_descriptor(other_path), open_descriptor(path, os.O_RDONLY) as reader:
        assert not is_successful(fcntl.fcntl, reader, fcntl.F_SETLEASE, fcntl.F_RDLCK)


@mark_known_issue("the kernel derives the position from its cached size", strict=True)
def test_position_after_an_unlocked_append_is_the_end_of_its_record(cluster):
    path, other_path = cluster.get_paths("log")
    with open_descriptor(path, APPEND_FLAGS) as first, open_descriptor(other_path, APPEND_FLAGS) as second:
        size = os.write(second, b"remote") + os.write(first, b"local")
        assert os.lseek(first, 0, os.SEEK_CUR) == size


@mark_known_issue("the kernel refuses a start below 0, which it computes from its cached size", strict=True)
def test_write_only_descriptor_locks_the_last_record_of_another_node(cluster):
    path, other_path = cluster.get_paths("log")
    with open_descriptor(path, APPEND_FLAGS) as descriptor:
        other_path.write_bytes(bytes(1000))
        assert is_successful(fcntl.lockf, descriptor, fcntl.LOCK_EX, 100, -100, os.SEEK_END)


@mark_known_issue("the kernel compares a limit with the size marker of a file that is open for reading")
def test_append_under_a_file_size_limit_survives_a_late_lease_beside_a_reader(cluster):
    path = cluster.mounts[0] / "log"
    with open_descriptor(path, APPEND_FLAGS) as descriptor, open_descriptor(path, os.O_RDONLY):
        cluster.pause("manager-0")
        try:
            wait_until(lambda: get_cached_size(descriptor) > 1 << 62)
            if (writer_pid := os.fork()) == 0:
                resource.setrlimit(resource.RLIMIT_FSIZE, (MIB, MIB))
                os._exit(0 if is_successful(os.write, descriptor, b"record") else 1)
            time.sleep(0.5)
        finally:
            cluster.resume("manager-0")
        assert os.waitstatus_to_exitcode(os.waitpid(writer_pid, 0)[1]) == 0


@mark_known_issue("the kernel turns each id that is not a local process into 0", strict=True)
def test_holder_of_a_description_lock_is_reported_as_minus_one(cluster):
    request = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, request)
        assert struct.unpack("hhqqi4x", fcntl.fcntl(descriptor, fcntl.F_GETLK, request))[-1] == -1


@mark_known_issue("a withdrawal could remove the grant of the other request")
def test_wait_through_a_closed_descriptor_leaves_no_lock_during_an_overlapping_wait(cluster):
    with open_descriptor(cluster.mounts[1] / "file") as contender:
        fcntl.lockf(contender, fcntl.LOCK_EX, 1, 50)
        with close_descriptor_of_waiter(cluster, contender) as process:
            start_second_waiter(process, 0, 51)
            fcntl.lockf(contender, fcntl.LOCK_UN, 1)
            process.run_statements("first_waiter.join()")
            wait_until(lambda: not is_byte_locked(contender, 0), timeout=2)


@mark_known_issue("a dead mount does not show which open file description has a flock lock", strict=True)
def test_timeout_of_an_inherited_lock_terminates_no_reader_after_a_restart(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, lost_lock_timeout="2s")
    with Interpreter(cluster.mounts[0]) as holder, Interpreter(cluster.mounts[0]) as reader:
        holder.run_statements(OPEN_STATEMENT, "subprocess.check_call(['flock', str(lock)], pass_fds=[lock])")
        reader.run_statements("os.open(f'{root}/lock', os.O_RDONLY)")
        drop_locks_of_first_node(cluster, "kill")
        holder.process.wait(60)
        # The mount serves again once every signalled process has exited.
        wait_until(lambda: is_successful(os.mkdir, cluster.mounts[0] / "directory"))
    assert reader.process.returncode == 0


@mark_known_issue("a dead mount reports no close, so the inherited description stands for the lock",
                  strict=True)
def test_orphan_is_terminated_after_its_requester_has_closed_the_lock_on_the_dead_mount(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, lost_lock_timeout="2s")
    assert is_detached_worker_terminated(cluster, "pass", "pass", "os.close(lock)", inherits_file=True)


@mark_known_issue("no request links the lock to the job's other mount", strict=True)
def test_job_with_a_lost_lock_does_not_write_through_another_mount(make_cluster):
    cluster = make_cluster(nodes=3, block_servers=3, managers=1, lost_lock_timeout="0s")
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"])
        drop_locks_of_first_node(cluster, "expulsion")
        assert holder.get_error(f"os.mkdir('{cluster.mounts[2]}/directory')") != 0
