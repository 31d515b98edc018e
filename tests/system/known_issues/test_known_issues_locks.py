"""Open bugs of locks and of write-only files. Each test asserts the result of a local disk."""

import contextlib
import errno
import fcntl
import os
import re
import resource
import signal
import struct
import subprocess
import time
from pathlib import Path

import pytest
from fork_records_support import (FORK_PROGRAM, MKDIR_STATEMENT, REPARENT_STATEMENTS, continue_in_orphan,
                                  continue_in_orphan_that_shares_the_lock, run_job_after_restart,
                                  start_child_with_reused_id, wait_for_start_times)
from harness import MIB, open_descriptor, wait_until
from hidden_lock_holders_support import (expel_contained_daemon, expel_daemon, get_error_of_another_user,
                                         manage_daemons, unmount_lazily)
from known_issue_support import is_successful, mark_known_issue
from lock_owners_support import close_descriptor_of_waiter, is_byte_locked, start_second_waiter
from lost_locks_support import (DAEMONIZE_STATEMENT, LOCK_STATEMENTS, OPEN_STATEMENT, START_DAEMON_STATEMENT,
                                Interpreter, drop_locks_of_first_node, lock_after_starting_job,
                                mount_in_container, skip_without_process_connector,
                                start_programs_in_one_group)
from system_calls import get_cached_size
from write_only_sizes_support import UNTRACEABLE_PROLOGUE, run_untraceable_program

APPEND_FLAGS = os.O_WRONLY | os.O_APPEND | os.O_CREAT
# The kernel still has the size 0, so it sends a request for the whole file.
TAIL_LOCK_PROGRAM = UNTRACEABLE_PROLOGUE + """
os.write(second, bytes(1000))
assert lock_range(first, 0, 0, os.SEEK_END) == 0 or lock_range(first, 0, 0, os.SEEK_END) == 0
assert lock_range(second, 1, 999) == 0
"""
ABSOLUTE_LOCK_PROGRAM = UNTRACEABLE_PROLOGUE + """
os.write(second, bytes(1000))
assert lock_range(first, 10, os.fstat(first).st_size) == 0
"""
WITHOUT_TRACING = ["setpriv", "--bounding-set=-sys_ptrace", "--inh-caps=-sys_ptrace"]
# Forks and exits when the next daemon has replaced `record_file`.
EARLY_EXIT_PROGRAM = """
import time
deadline = time.monotonic() + 10
while time.monotonic() < deadline and os.fstat(record_file.fileno()).st_nlink:
    time.sleep(0.0001)
""" + DAEMONIZE_STATEMENT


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


@mark_known_issue("the kernel derives the position from its cached size")
def test_position_after_an_unlocked_append_is_the_end_of_its_record(cluster):
    path, other_path = cluster.get_paths("log")
    with open_descriptor(path, APPEND_FLAGS) as first, open_descriptor(other_path, APPEND_FLAGS) as second:
        size = os.write(second, b"remote") + os.write(first, b"local")
        assert os.lseek(first, 0, os.SEEK_CUR) == size


@mark_known_issue("the kernel refuses a start below 0, which it computes from its cached size")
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


@mark_known_issue("the kernel turns each id that is not a local process into 0")
def test_holder_of_a_description_lock_is_reported_as_minus_one(cluster):
    request = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, request)
        assert struct.unpack("hhqqi4x", fcntl.fcntl(descriptor, fcntl.F_GETLK, request))[-1] == -1


@mark_known_issue("a lock request has neither l_whence nor the size that the kernel has used")
def test_first_lock_of_an_untraceable_child_omits_the_bytes_before_the_end(cluster):
    assert run_untraceable_program(cluster, TAIL_LOCK_PROGRAM) == 0


@mark_known_issue("the fork has no record, and the orphan shares all its groups with its new parent")
def test_job_that_is_orphaned_while_no_daemon_runs_changes_nothing(cluster):
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements("lock = os.open(f'{root}/lock', os.O_RDWR | os.O_CREAT)",
                              LOCK_STATEMENTS["posix"])
        cluster.kill("node-0")
        holder.run_statements("job = start_orphan()")
        cluster.start("node-0")
        assert holder.get_error("create_in_orphan(job)") == errno.EIO


@mark_known_issue("a dead mount reports no close, and no record links the process to the opener")
def test_job_of_an_unrecorded_orphan_from_during_a_restart_changes_nothing(cluster):
    with Interpreter(cluster.mounts[0]) as program:
        continue_in_orphan_that_shares_the_lock(program)
        cluster.terminate("node-0")
        program.get_error("os.close(lock)")
        cluster.start("node-0")
        program.run_statements(*REPARENT_STATEMENTS)
        assert program.get_error(MKDIR_STATEMENT) == errno.EIO


@mark_known_issue("all processes share the cached pages, and a rename leaves the content time")
@pytest.mark.parametrize("variant", ["sendfile", "renamed_file"])
def test_holder_of_a_lost_lock_gets_no_later_version_from_pages_or_a_rename(cluster, variant):
    path, staged_path = cluster.mounts[1] / "data", cluster.mounts[1] / "staged"
    path.write_bytes(b"old")
    staged_path.write_bytes(b"new")
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"])
        drop_locks_of_first_node(cluster, "expulsion")
        if variant == "sendfile":
            path.write_bytes(b"new")
            statement = "os.sendfile(os.pipe()[1], os.open(f'{root}/data', os.O_RDONLY), 0, 3)"
        else:
            staged_path.rename(path)
            statement = "open(f'{root}/data').read()"
        assert holder.get_error(statement) == errno.EIO


@mark_known_issue("nothing shows that the exited launcher had closed its descriptor before the grant")
def test_job_of_a_launcher_that_detached_without_the_descriptor_is_not_refused(cluster):
    script = """exec 8<"$0/other"; flock 8; exec 9<"$0/lock"
                (exec 8<&- 9<&-; (read line <"$1"; run_job &) &)
                flock 9; exec 8<&-; echo >"$1" """
    assert run_job_after_restart(cluster, script) == 0


@mark_known_issue("only the start time of a live process shows that its id has been reused")
def test_orphan_of_a_reused_id_that_exits_during_the_restart_changes_nothing(cluster):
    paths = []

    def stop_daemon():
        for link in Path(f"/proc/{cluster.pids['node-0']}/fd").iterdir():
            with contextlib.suppress(OSError):
                if "/forks-of-" in (path := os.readlink(link)):
                    paths.append(path)
        cluster.terminate("node-0")

    skip_without_process_connector()
    with start_child_with_reused_id(cluster, stop_daemon, lambda: None) as child:
        child.run_statements(f"record_file = open({''.join(paths)!r})")
        print(f"exec({EARLY_EXIT_PROGRAM!r})", file=child.process.stdin, flush=True)
        cluster.start("node-0")
        child.process.stdout.readline()
        wait_for_start_times(cluster)
        assert child.get_error(MKDIR_STATEMENT) == errno.EIO


@mark_known_issue("without a fork record, the orphan equals one of the holder")
def test_unrelated_orphan_without_a_fork_record_is_not_refused(cluster):
    with start_programs_in_one_group(cluster.mounts[0]) as (holder, unrelated):
        lock_after_starting_job(holder, "posix")
        cluster.kill("node-0")
        unrelated.run_statements("job = start_orphan()")
        cluster.start("node-0")
        unrelated.run_statements("create_in_orphan(job)")


@mark_known_issue("the requests of the holder equal those of each other program of its user")
def test_holder_outside_the_pid_namespace_changes_nothing_after_a_restart(cluster):
    with (mount_in_container(cluster, "--mount") as (container, start_program),
          start_program(options=()) as holder):
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["posix"])
        container.run_statements("daemon.terminate()", "daemon.wait()", START_DAEMON_STATEMENT)
        wait_until(lambda: container.get_error("os.stat(f'{root}/lock')") == 0)
        error_number = holder.get_error("os.mkdir(f'{root}/new')")
    assert error_number == errno.EIO


@mark_known_issue("the kernel sends no unlock, and the close of a duplicate sends the same request")
def test_untraceable_wait_through_a_closed_descriptor_leaves_no_lock(cluster):
    cluster.restart_without_tracing("node-0")
    path, other_path = cluster.get_paths("file")
    with (open_descriptor(other_path) as contender, open_descriptor(path) as shared,
          close_descriptor_of_waiter(cluster, contender, pass_fds=[shared]) as process):
        fcntl.lockf(contender, fcntl.LOCK_UN)
        process.run_statements("waiter.join()")
        wait_until(lambda: not is_byte_locked(contender, 0), timeout=2)


@mark_known_issue("the request equals one from a SEEK_END that precedes the fstat call")
def test_first_lock_of_an_untraceable_child_succeeds_after_a_remote_extension(cluster):
    assert run_untraceable_program(cluster, ABSOLUTE_LOCK_PROGRAM) == 0


@mark_known_issue("the lock of an untraceable caller starts a watch, so the file gets the size marker")
def test_locked_append_of_an_untraceable_child_survives_a_late_lease(cluster):
    cluster.restart_without_tracing("node-0")
    with (Interpreter(cluster.mounts[0], WITHOUT_TRACING) as appender,
          open_descriptor(cluster.mounts[0] / "watched") as watched):
        appender.run_statements(
            "import ctypes, resource", f"lock = os.open(f'{{root}}/log', {APPEND_FLAGS})",
            "PR_SET_DUMPABLE = 4", "ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)",
            LOCK_STATEMENTS["posix"], f"resource.setrlimit(resource.RLIMIT_FSIZE, ({MIB}, {MIB}))")
        cluster.pause("manager-0")
        try:
            wait_until(lambda: get_cached_size(watched) > 1 << 62)
            time.sleep(0.2)
            print("os.write(lock, b'record')", file=appender.process.stdin, flush=True)
            time.sleep(0.3)
        finally:
            cluster.resume("manager-0")
        assert appender.process.stdout.readline() == "0\n"


@mark_known_issue("a withdrawal could remove the grant of the other request")
def test_wait_through_a_closed_descriptor_leaves_no_lock_during_an_overlapping_wait(cluster):
    with open_descriptor(cluster.mounts[1] / "file") as contender:
        fcntl.lockf(contender, fcntl.LOCK_EX, 1, 50)
        with close_descriptor_of_waiter(cluster, contender) as process:
            start_second_waiter(process, 0, 51)
            fcntl.lockf(contender, fcntl.LOCK_UN, 1)
            process.run_statements("first_waiter.join()")
            wait_until(lambda: not is_byte_locked(contender, 0), timeout=2)


@mark_known_issue("no request links the two user ids of a caller without a process id")
def test_job_of_another_user_outside_the_pid_namespace_changes_nothing(cluster):
    assert get_error_of_another_user(cluster, []) == errno.EIO


@mark_known_issue("the holder file does not show whether the lease of its daemon is valid")
def test_holder_of_a_valid_lock_on_a_lazily_unmounted_daemon_is_not_refused(cluster):
    with manage_daemons(cluster) as (root, start_daemon), Interpreter(root) as holder:
        start_daemon()
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"])
        unmount_lazily(root)
        start_daemon()
        assert holder.get_error(MKDIR_STATEMENT) == 0


@mark_known_issue("the holder file does not show whether the lease of its daemon is valid")
def test_later_holder_of_a_lazily_unmounted_daemon_changes_nothing_after_its_expulsion(cluster):
    with manage_daemons(cluster) as (root, start_daemon), Interpreter(root) as holder:
        first_daemon = start_daemon()
        holder.run_statements(OPEN_STATEMENT)
        unmount_lazily(root)
        start_daemon()
        holder.run_statements(LOCK_STATEMENTS["flock"])
        expel_daemon(cluster, first_daemon.send_signal)
        assert holder.get_error(MKDIR_STATEMENT) == errno.EIO


@mark_known_issue("the daemon sees neither the descriptors of the job nor its fork")
def test_untraceable_job_of_an_exited_opener_changes_nothing_without_a_fork_record(cluster):
    with mount_in_container(cluster, "--mount-proc") as (container, start_program), start_program() as job:
        container.run_statements("daemon.terminate()", "daemon.wait()", f"command[:0] = {WITHOUT_TRACING!r}",
                                 START_DAEMON_STATEMENT)
        wait_until(lambda: container.get_error("os.stat(f'{root}/lock')") == 0)
        job.run_statements(f"exec({FORK_PROGRAM!r})", "continue_in_child(os.fork())", OPEN_STATEMENT,
                           LOCK_STATEMENTS["flock"])
        continue_in_orphan(job)
        expel_contained_daemon(cluster, container)
        error_number = job.get_error(MKDIR_STATEMENT)
    assert error_number == errno.EIO


@mark_known_issue("the daemon cannot see that the job has closed its inherited descriptor")
def test_untraceable_job_without_the_descriptor_is_not_refused_after_the_exit_of_the_holder(cluster):
    skip_without_process_connector()
    cluster.restart_without_tracing("node-0")
    with Interpreter(cluster.mounts[0]) as job:
        job.run_statements(f"exec({FORK_PROGRAM!r})", "continue_in_child(os.fork())", OPEN_STATEMENT,
                           LOCK_STATEMENTS["flock"])
        continue_in_orphan(job)
        cluster.restart_without_tracing("node-0")
        job.get_error("os.close(lock)")
        assert job.get_error(MKDIR_STATEMENT) == 0


@pytest.mark.xfail(reason="the old daemon replaces the fork record file of its successor", strict=False)
def test_orphan_changes_nothing_after_a_restart_beside_a_stopped_lazily_unmounted_daemon(cluster):
    skip_without_process_connector()
    with manage_daemons(cluster) as (root, start_daemon):
        first_daemon = start_daemon()
        with Interpreter(root) as former_holder, Interpreter(root) as holder:
            former_holder.run_statements("lock = open(f'{root}/other', 'w')", LOCK_STATEMENTS["posix"],
                                         "os.system('true')")
            unmount_lazily(root)
            second_daemon = start_daemon()
            holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["posix"], "os.system('true')")

            def is_record_file_replaced():
                subprocess.run(["sh", "-c", "for index in $(seq 20); do (:); done"], check=True)
                links = subprocess.run(["ls", "-l", f"/proc/{second_daemon.pid}/fd"], capture_output=True)
                return bool(re.search(rb"/forks-of-.* \(deleted\)", links.stdout))

            wait_until(is_record_file_replaced, timeout=20)
            first_daemon.send_signal(signal.SIGSTOP)
            try:
                holder.run_statements("job = start_orphan()")
                second_daemon.terminate()
                second_daemon.wait(60)
                start_daemon()
                assert holder.get_error("create_in_orphan(job)") == errno.EIO
            finally:
                first_daemon.send_signal(signal.SIGCONT)


@pytest.mark.xfail(reason="any valid fcntl lock on the inode disables the version check", strict=False)
def test_holder_of_a_lost_lock_reads_no_later_version_beside_a_lock_of_another_process(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, lease_duration="4s")
    local, remote = cluster.get_paths("data")
    read_statement = "open(f'{root}/data').read()"
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"])
        drop_locks_of_first_node(cluster, "expulsion")
        remote.write_bytes(b"new")
        assert holder.get_error(read_statement) == errno.EIO
        with open_descriptor(local, os.O_RDONLY) as descriptor:
            fcntl.lockf(descriptor, fcntl.LOCK_SH)
            assert holder.get_error(read_statement) == errno.EIO, "the read beside the valid lock succeeded"
