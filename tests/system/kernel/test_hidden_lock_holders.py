"""The refusal after a lost lock, where neither /proc/PID/fd nor the daemon's own table shows the holder."""

import errno
import fcntl
import subprocess

import pytest
from fork_records_support import FORK_PROGRAM, MKDIR_STATEMENT, continue_in_orphan, requires_proc_children
from harness import wait_until
from hidden_lock_holders_support import (expel_contained_daemon, get_error_of_another_user, manage_daemons,
                                         unmount_lazily)
from lost_locks_support import (LOCK_STATEMENTS, OPEN_STATEMENT, Interpreter, drop_locks_of_first_node,
                                mount_in_container, skip_without_process_connector)

# Python's mmap module would keep a duplicate of the descriptor.
MAP_STATEMENT = ("import ctypes, mmap; "
                 "ctypes.CDLL(None).mmap(None, 1, mmap.PROT_READ, mmap.MAP_PRIVATE, lock, 0)")
# Repeats until a holder and its orphan with a lower id start in one tick. The orphan evaluates the further
# statements. ns_last_pid belongs to the PID namespace of the test.
WRAPAROUND_PROGRAM = """
def get_start_time():
    return open("/proc/self/stat").read().split()[21]
def fork_after_id(process_id):
    with open("/proc/sys/kernel/ns_last_pid", "w") as file:
        file.write(str(process_id))
    return os.fork()
while True:
    read_end, write_end = os.pipe()
    if fork_after_id(30000) == 0:
        start_time = get_start_time()
        fcntl.lockf(lock, fcntl.LOCK_EX)
        if fork_after_id(5000) == 0:
            if os.fork() or get_start_time() != start_time:
                os._exit(0)
            os.write(write_end, b"1")
            break
        os.close(write_end)
        os.wait()
        os._exit(1 if os.read(read_end, 1) and not os.read(read_end, 1) else 0)
    os.close(read_end)
    os.close(write_end)
    if os.wait()[1]:
        os._exit(0)
"""


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2)


@pytest.mark.parametrize("fault", ["expulsion", "restart"])
def test_untraceable_job_with_the_descriptor_of_an_exited_opener_changes_nothing(cluster, fault):
    skip_without_process_connector()
    cluster.restart_without_tracing("node-0")
    root = cluster.mounts[0]
    with Interpreter(root) as other_holder, Interpreter(root) as job:
        # The opener gets a fork record, which a compaction must keep.
        other_holder.run_statements("lock = open(f'{root}/other', 'w')", LOCK_STATEMENTS["posix"])
        job.run_statements(f"exec({FORK_PROGRAM!r})", "continue_in_child(os.fork())", OPEN_STATEMENT,
                           "subprocess.run(['flock', str(lock)], pass_fds=[lock], check=True)")
        continue_in_orphan(job)
        subprocess.run(["sh", "-c", "for index in $(seq 2000); do (:); done"], check=True)
        if fault == "restart":
            cluster.restart_without_tracing("node-0")
        else:
            drop_locks_of_first_node(cluster, fault)
        assert job.get_error(MKDIR_STATEMENT) == errno.EIO
        (root / "unrelated").mkdir()


@pytest.mark.parametrize("fault", ["expulsion", "kill"])
def test_holder_with_only_a_mapping_of_the_locked_file_changes_nothing(cluster, fault):
    root = cluster.mounts[0]
    (root / "lock").write_bytes(b"data")
    with Interpreter(root) as holder, Interpreter(root) as unrelated:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"], MAP_STATEMENT, "os.close(lock)")
        unrelated.run_statements(OPEN_STATEMENT, MAP_STATEMENT, "os.close(lock)")
        drop_locks_of_first_node(cluster, fault)
        assert holder.get_error(MKDIR_STATEMENT) == errno.EIO
        unrelated.run_statements(MKDIR_STATEMENT)


def test_job_of_another_user_outside_the_pid_namespace_changes_nothing_after_a_subprocess(cluster):
    assert get_error_of_another_user(cluster, ["os.system('true')"]) == errno.EIO


def test_orphan_from_the_tick_of_its_holder_changes_nothing_after_a_wraparound_of_the_ids(cluster):
    with mount_in_container(cluster, "--mount-proc") as (container, start_program), start_program() as job:
        job.run_statements(OPEN_STATEMENT, f"exec({WRAPAROUND_PROGRAM!r})")
        expel_contained_daemon(cluster, container, fcntl.lockf)
        error_number = job.get_error(MKDIR_STATEMENT)
        # The daemon's exit needs the close of the mount's last descriptor.
        job.get_error("os.close(lock)")
    assert error_number == errno.EIO


@pytest.mark.parametrize("is_restarted", [False, True])
def test_later_holder_of_a_lazily_unmounted_daemon_changes_nothing_after_its_death(cluster, is_restarted):
    with manage_daemons(cluster) as (root, start_daemon), Interpreter(root) as holder:
        first_daemon = start_daemon()
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"], "fcntl.flock(lock, fcntl.LOCK_UN)")
        unmount_lazily(root)
        second_daemon = start_daemon()
        holder.run_statements(LOCK_STATEMENTS["flock"], "os.mkdir(f'{root}/before')")
        first_daemon.kill()
        first_daemon.wait()
        if is_restarted:
            second_daemon.terminate()
            second_daemon.wait()
            start_daemon()
        assert holder.get_error(MKDIR_STATEMENT) == errno.EIO
        (root / "unrelated").mkdir()
        holder.get_error("os.close(lock)")
        holder.run_statements(MKDIR_STATEMENT)


def test_later_holder_of_a_lazily_unmounted_daemon_reads_no_later_version_after_its_death(cluster):
    with manage_daemons(cluster) as (root, start_daemon), Interpreter(root) as holder:
        first_daemon = start_daemon()
        holder.run_statements(OPEN_STATEMENT)
        unmount_lazily(root)
        start_daemon()
        holder.run_statements(LOCK_STATEMENTS["flock"])
        first_daemon.kill()
        first_daemon.wait()
        (cluster.mounts[1] / "data").write_bytes(b"new")
        assert holder.get_error("open(f'{root}/data').read()") == errno.EIO
        assert (root / "data").read_bytes() == b"new"


@requires_proc_children
@pytest.mark.parametrize("fault", ["expulsion", "restart"])
def test_untraceable_child_from_before_the_ofd_lock_of_an_exited_opener_changes_nothing(cluster, fault):
    skip_without_process_connector()
    cluster.restart_without_tracing("node-0")
    root = cluster.mounts[0]
    with Interpreter(root) as job:
        job.run_statements(f"exec({FORK_PROGRAM!r})", "continue_in_child(os.fork())", OPEN_STATEMENT,
                           "parent_id = os.getpid()", "if os.fork(): lock_description(lock); os._exit(0)")
        wait_until(lambda: job.get_error("os.kill(parent_id, 0)") == errno.ESRCH)
        if fault == "restart":
            cluster.restart_without_tracing("node-0")
        else:
            drop_locks_of_first_node(cluster, fault)
        assert job.get_error(MKDIR_STATEMENT) == errno.EIO
        (root / "unrelated").mkdir()
