"""A program that has lost a lock in an expulsion or a restart of its daemon must not change any file."""

import contextlib
import errno
import fcntl
import os
import signal
import sqlite3
import subprocess

import pytest
from harness import list_children, mount_in_pid_namespace, wait_until
from lost_locks_support import (DAEMONIZE_STATEMENT, LOCK_STATEMENTS, OPEN_STATEMENT, START_DAEMON_STATEMENT,
                                Interpreter, drop_locks_of_first_node, lock_after_starting_job,
                                mount_in_container, skip_without_process_connector,
                                start_programs_in_one_group)
from process_control import Cgroup
from system_calls import expect_error, open_on_failing_node

# The field syscr counts the daemon's read calls.
READ_COUNT_EXPRESSION = "int(open(f'/proc/{daemon.pid}/io').read().split()[5])"
CHANGE_STATEMENTS = [
    "os.open(f'{root}/data', os.O_WRONLY)",
    "os.open(f'{root}/new', os.O_RDONLY | os.O_CREAT)",
    "os.truncate(f'{root}/data', 0)",
    "os.rename(f'{root}/data', f'{root}/new')",
    "os.link(f'{root}/data', f'{root}/new')",
    "os.symlink('data', f'{root}/new')",
    "os.mkdir(f'{root}/new')",
    "os.unlink(f'{root}/data')",
    "os.chmod(f'{root}/data', 0o600)",
    "os.utime(f'{root}/data')",
    "os.setxattr(f'{root}/data', 'user.name', b'value')",
    "os.write(second_lock, b'stale')",
    "os.posix_fallocate(second_lock, 0, 10)",
    "os.ftruncate(second_lock, 10)",
]
# Leaves a thread that reads one line, and then prints the exit code of a child that creates a file.
MAIN_THREAD_EXIT_STATEMENT = (
    "import ctypes, threading; threading.Thread(target=lambda: [input(), "
    "print(subprocess.call(['touch', f'{root}/new']), flush=True), os._exit(0)]).start(); "
    "ctypes.CDLL(None).pthread_exit(0)")
FAULTS = ["expulsion", "kill", "termination"]
# Each runs `sh -c "$1"` under a flock lock on "$0".
SHELL_PATTERNS = {
    "parent": 'flock "$0" sh -c "$1"',
    "parent_only": 'flock --close "$0" sh -c "$1"',
    "exited_child": 'exec 9>"$0"; flock 9; eval "$1"',
    "exited_parent": 'exec 8<&0; (flock 9; setsid sh -c "$1" <&8 &) 9>"$0"',
    "container": 'unshare --pid --mount --fork --mount-proc flock "$0" sh -c "$1"',
}
# Starts 2,400 orphans that create a file in the directory $0. `cat` exits after the last one.
DOUBLE_FORK_SCRIPT = """
for worker in $(seq 16); do
    for index in $(seq 150); do (sleep 0.003; (sleep 0.01; true > "$0/job-$worker-$index") &); done &
done 2>/dev/null | cat
"""


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2)


@pytest.fixture
def require_process_connector():
    skip_without_process_connector()


@pytest.mark.sanitizer
@pytest.mark.parametrize("fault", FAULTS)
def test_holder_changes_nothing_until_it_closes_the_lost_lock(cluster, fault):
    root = cluster.mounts[0]
    (root / "data").write_bytes(b"data")
    with contextlib.ExitStack() as stack:
        holders = {family: stack.enter_context(Interpreter(root)) for family in LOCK_STATEMENTS}
        former_holder, reader = (stack.enter_context(Interpreter(root)) for _ in range(2))
        for family, holder in holders.items():
            holder.run_statements(f"path = f'{{root}}/{family}'",
                                  "lock = os.open(path, os.O_RDWR | os.O_CREAT)", LOCK_STATEMENTS[family])
        former_holder.run_statements("lock = os.open(f'{root}/unlocked', os.O_RDWR | os.O_CREAT)",
                                     LOCK_STATEMENTS["posix"], "fcntl.lockf(lock, fcntl.LOCK_UN)")
        reader.run_statements("os.open(f'{root}/posix', os.O_RDONLY)")
        if fault == "expulsion":
            reader.run_statements("os.dup(os.open(f'{root}/flock', os.O_RDONLY))")
        drop_locks_of_first_node(cluster, fault)

        for family, holder in holders.items():
            holder.run_statements("second_lock = os.open(path, os.O_RDWR)",
                                  "assert open(f'{root}/data').read() == 'data'")
            errors = {statement: holder.get_error(statement) for statement in CHANGE_STATEMENTS}
            assert errors == dict.fromkeys(CHANGE_STATEMENTS, errno.EIO), family
            holder.run_statements("assert subprocess.call(['touch', f'{root}/new']) == 1")
        for unrelated in (former_holder, reader):
            unrelated.run_statements("os.mkdir(f'{root}/{os.getpid()}')")
        assert (cluster.mounts[1] / "data").read_bytes() == b"data"
        assert not (cluster.mounts[1] / "new").exists()

        for family, holder in holders.items():
            holder.get_error("os.close(lock)")
            holder.run_statements("lock = second_lock", LOCK_STATEMENTS[family], "os.write(lock, b'current')",
                                  "os.utime(f'{root}/data')")


@pytest.mark.parametrize("fault", ["expulsion", "kill", "two_kills"])
def test_shell_command_under_a_lost_lock_changes_nothing(cluster, fault):
    root = cluster.mounts[0]
    shells = {}
    try:
        for name, pattern in SHELL_PATTERNS.items():
            command = f"echo locked; read line; touch {root}/{name}.new; echo $?"
            shells[name] = subprocess.Popen(["sh", "-c", pattern, root / name, command], text=True,
                                            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            assert shells[name].stdout.readline() == "locked\n"
        for step in ["kill", "kill"] if fault == "two_kills" else [fault]:
            drop_locks_of_first_node(cluster, step)
        subprocess.run(["flock", root / "parent", "touch", root / "unrelated"], check=True)
    finally:
        outputs = {name: shell.communicate("\n")[0] for name, shell in shells.items()}
    assert outputs == dict.fromkeys(SHELL_PATTERNS, "1\n")
    assert list(cluster.mounts[1].glob("*.new")) == []


@pytest.mark.sanitizer
@pytest.mark.usefixtures("require_process_connector")
@pytest.mark.parametrize(("faults", "family"), [(["expulsion"], "flock"), (["kill", "kill"], "posix"),
                                                (["termination"], "ofd")], ids=FAULTS)
def test_orphaned_job_of_a_holder_changes_nothing_after_the_loss_of_the_lock(cluster, faults, family):
    root = cluster.mounts[0]
    with Interpreter(root) as holder, Interpreter(root) as unrelated:
        # With this lock, the daemon also records the forks that precede the lock of the holder.
        unrelated.run_statements("lock = os.open(f'{root}/other', os.O_RDWR | os.O_CREAT)",
                                 LOCK_STATEMENTS["posix"])
        holder.run_statements("earlier_job = start_orphan()",
                              "lock = os.open(f'{root}/lock', os.O_RDWR | os.O_CREAT)",
                              LOCK_STATEMENTS[family], "job = start_orphan()")
        # After this many forks, the daemon removes its records of exited processes.
        unrelated.run_statements("os.close(lock)", "job = start_orphan()",
                                 "os.system('for index in $(seq 1200); do (:) & done; wait')")
        holder.run_statements("later_job = start_orphan()", "create_in_orphan(job)",
                              "os.unlink(f'{root}/new')")
        for fault in faults:
            drop_locks_of_first_node(cluster, fault)

        for job in ("job", "later_job"):
            assert holder.get_error(f"create_in_orphan({job})") == errno.EIO
        assert holder.get_error("create_in_orphan(start_orphan())") == errno.EIO
        assert not (cluster.mounts[1] / "new").exists()
        holder.run_statements("create_in_orphan(earlier_job)")
        unrelated.run_statements("create_in_orphan(job)", "create_in_orphan(start_orphan())")
        holder.get_error("os.close(lock)")
        holder.run_statements("create_in_orphan(job)")


@pytest.mark.usefixtures("require_process_connector")
def test_jobs_that_are_orphaned_during_a_compaction_change_nothing(cluster):
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements("lock = os.open(f'{root}/lock', os.O_RDWR | os.O_CREAT)",
                              LOCK_STATEMENTS["posix"])
        drop_locks_of_first_node(cluster, "expulsion")
        holder.run_statements(f"subprocess.run(['sh', '-c', {DOUBLE_FORK_SCRIPT!r}, root])")
    assert list(cluster.mounts[1].glob("job-*")) == []


def remove_empty_cgroup(path):
    with contextlib.suppress(OSError):
        path.rmdir()
    return not path.exists()


def assert_only_job_of_holder_is_refused(holder, unrelated):
    assert holder.get_error("create_in_orphan(job)") == errno.EIO
    unrelated.run_statements("assert not os.path.exists(f'{root}/new')", "create_in_orphan(job)")
    holder.run_statements("create_in_orphan(earlier_job)")
    holder.get_error("os.close(lock)")
    holder.run_statements("create_in_orphan(job)")


@pytest.mark.sanitizer
@pytest.mark.parametrize(("fault", "family", "holder_statement", "job_options"),
                         [("kill", "posix", "os.setpgrp()", ""),
                          ("terminate", "flock", "os.setsid()", "preexec_fn=os.setpgrp"),
                          ("kill", "ofd", None, "preexec_fn=os.setsid")],
                         ids=["process_group", "session", "cgroup"])
def test_orphan_without_a_fork_record_is_refused_in_a_group_of_the_holder(request, cluster, fault, family,
                                                                          holder_statement, job_options):
    root = cluster.mounts[0]
    with Interpreter(root) as holder, Interpreter(root) as unrelated:
        for program in (holder, unrelated):
            if holder_statement:
                program.run_statements(holder_statement)
            else:
                cgroup = Cgroup(2)
                request.addfinalizer(lambda path=cgroup.path: wait_until(lambda: remove_empty_cgroup(path)))
                cgroup.add_process(program.process.pid)
        lock_after_starting_job(holder, family)
        getattr(cluster, fault)("node-0")
        for program in (holder, unrelated):
            program.run_statements(f"job = start_orphan({job_options})")
        with Interpreter(root) as sibling:
            cluster.start("node-0")
            sibling.run_statements("os.mkdir(f'{root}/sibling')")
        assert_only_job_of_holder_is_refused(holder, unrelated)


def test_orphan_of_a_holder_that_has_inherited_its_descriptor_is_refused(cluster):
    root = cluster.mounts[0]
    with contextlib.ExitStack() as stack:
        with open_on_failing_node(root / "lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            holder = stack.enter_context(Interpreter(root, pass_fds=[lock], start_new_session=True))
        cluster.kill("node-0")
        holder.run_statements("job = start_orphan()")
        cluster.start("node-0")
        assert holder.get_error("create_in_orphan(job)") == errno.EIO
        holder.get_error(f"os.close({lock})")
        holder.run_statements("create_in_orphan(job)")


@pytest.mark.sanitizer
@pytest.mark.usefixtures("require_process_connector")
def test_orphan_of_a_process_from_before_the_grant_is_not_refused(cluster):
    with start_programs_in_one_group(cluster.mounts[0]) as (holder, unrelated):
        lock_after_starting_job(holder, "flock")
        drop_locks_of_first_node(cluster, "termination")
        wait_until(lambda: "read the start times" in cluster.read_logs()["node-0"])
        unrelated.run_statements(DAEMONIZE_STATEMENT)
        unrelated.process.wait()
        unrelated.run_statements("os.mkdir(f'{root}/new')")


def test_orphan_of_an_unrecorded_child_is_refused_after_each_restart(cluster):
    with Interpreter(cluster.mounts[0], start_new_session=True) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["posix"], "read_end, write_end = os.pipe()")
        cluster.terminate("node-0")
        # Descendants evaluate the next statements. The holder keeps its lock until they have exited.
        holder.run_statements("if os.fork(): os.close(write_end), os.wait(), os.read(read_end, 1), exit()")
        cluster.start("node-0")
        holder.run_statements("parent_id = os.getpid()", DAEMONIZE_STATEMENT)
        wait_until(lambda: holder.get_error("os.kill(parent_id, 0)") == errno.ESRCH)
        assert holder.get_error("os.mkdir(f'{root}/new')") == errno.EIO
        drop_locks_of_first_node(cluster, "termination")
        assert holder.get_error("os.mkdir(f'{root}/new')") == errno.EIO


def lock_files_and_restart_daemon(container, holder, lock_count):
    holder.run_statements(f"files = [open(f'{{root}}/{{index}}', 'w') for index in range({lock_count})]",
                          "for file in files: fcntl.flock(file, fcntl.LOCK_EX)")
    container.run_statements("daemon.terminate()", "daemon.wait()", START_DAEMON_STATEMENT)
    wait_until(lambda: container.get_error("os.stat(f'{root}/lock')") == 0)


def test_search_for_the_holder_of_an_orphan_is_not_repeated_for_each_lock(cluster):
    lock_count = 500
    with (mount_in_container(cluster, "--mount-proc") as (container, start_program),
          start_program() as holder, start_program() as unrelated):
        lock_files_and_restart_daemon(container, holder, lock_count)
        unrelated.run_statements("job = start_orphan()")

        # A periodic check of the holders adds to the count.
        def is_read_count_bounded():
            container.run_statements(f"read_count = {READ_COUNT_EXPRESSION}")
            unrelated.run_statements("create_in_orphan(job)")
            return container.get_error(
                f"if {READ_COUNT_EXPRESSION} - read_count >= {2 * lock_count}: raise OSError(-1, '')") == 0

        wait_until(is_read_count_bounded)


def test_search_for_an_exited_holder_is_not_repeated_for_each_lock(cluster):
    lock_count, process_count = 200, 100
    with mount_in_container(cluster, "--mount-proc") as (container, start_program):
        container.run_statements(f"[subprocess.Popen(['sleep', 'infinity']) for _ in range({process_count})]")
        with start_program() as holder:
            lock_files_and_restart_daemon(container, holder, lock_count)
            container.run_statements(
                "import pathlib", f"read_count = {READ_COUNT_EXPRESSION}",
                "[holder_file] = [path for path in pathlib.Path(f'/proc/{daemon.pid}/fd').iterdir() "
                "if b'/holders-' in subprocess.run(['readlink', path], capture_output=True).stdout]")
        wait_until(
            lambda: container.get_error("if any(holder_file.read_bytes()): raise OSError(-1, '')") == 0)
        # One search reads each process at least twice.
        container.run_statements(
            f"if {READ_COUNT_EXPRESSION} - read_count >= {2 * lock_count * process_count}: "
            "raise OSError(-1, '')")


@pytest.mark.parametrize("unshare_option", ["--mount-proc", "--mount"], ids=["own_proc", "proc_of_the_host"])
def test_orphan_beside_a_daemon_in_a_container_is_refused(cluster, unshare_option):
    with (mount_in_container(cluster, unshare_option) as (container, start_program),
          start_program() as holder, start_program() as unrelated):
        lock_after_starting_job(holder, "posix")
        for program in (holder, unrelated):
            program.run_statements("job = start_orphan()")
        with open_on_failing_node(cluster.mounts[1] / "lock") as successor:
            container.run_statements(f"daemon.send_signal({signal.SIGSTOP:d})")
            fcntl.lockf(successor, fcntl.LOCK_EX)
            container.run_statements(f"daemon.send_signal({signal.SIGCONT:d})")
        wait_until(lambda: container.get_error("os.stat(f'{root}/lock')") == 0)
        assert_only_job_of_holder_is_refused(holder, unrelated)


def test_caller_is_inspected_in_a_container_with_the_proc_of_the_host(cluster):
    """Only the system call shows that a lock is an OFD lock, which names no process."""
    with mount_in_container(cluster, "--mount") as (_, start_program), start_program() as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["ofd"],
                              "conflict = fcntl.fcntl(lock, fcntl.F_GETLK, bytes(32))",
                              "lock_type, *_, process_id = struct.unpack('hhqqi4x', conflict)",
                              "assert lock_type == fcntl.F_WRLCK and process_id <= 0")


def test_unlock_from_the_end_of_a_deleted_file_ends_the_refusal(cluster):
    path, other_path = cluster.get_paths("lock")
    path.write_bytes(bytes(100))
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements("lock = os.open(f'{root}/lock', os.O_WRONLY)",
                              "fcntl.lockf(lock, fcntl.LOCK_EX, 20, 0, os.SEEK_END)")
        drop_locks_of_first_node(cluster, "expulsion")
        other_path.unlink()
        wait_until(lambda: holder.get_error("os.fstat(lock)") == errno.EIO)
        for start in (0, 10):
            assert holder.get_error("os.mkdir(f'{root}/new')") == errno.EIO
            assert holder.get_error(f"fcntl.lockf(lock, fcntl.LOCK_UN, 10, {start}, os.SEEK_END)") != 0
        holder.run_statements("os.mkdir(f'{root}/new')")


@pytest.mark.sanitizer
def test_only_the_job_with_the_locked_description_is_refused(cluster):
    """Neither job has opened or locked the file, and their parent has opened both descriptions."""
    root = cluster.mounts[0]
    with contextlib.ExitStack() as stack:
        with open_on_failing_node(root / "lock") as lock, open_on_failing_node(root / "lock") as unlocked:
            subprocess.run(["flock", str(lock)], pass_fds=[lock], check=True)
            holder, other_job = (stack.enter_context(Interpreter(root, pass_fds=[descriptor]))
                                 for descriptor in (lock, unlocked))
            for job in (holder, other_job):
                job.run_statements("pass")
        drop_locks_of_first_node(cluster, "expulsion")
        assert holder.get_error("os.mkdir(f'{root}/new')") == errno.EIO
        other_job.run_statements("os.mkdir(f'{root}/other')")
        (root / "lock").write_bytes(b"data")


def test_job_with_a_valid_lock_keeps_it_while_another_has_lost_it(cluster):
    path, other_path = cluster.get_paths("lock")
    with Interpreter(cluster.mounts[0]) as old_job:
        old_job.run_statements("lock = os.open(f'{root}/lock', os.O_RDWR | os.O_CREAT)",
                               LOCK_STATEMENTS["flock"])
        drop_locks_of_first_node(cluster, "expulsion")
        with subprocess.Popen(["sh", "-c", 'exec 8<&0; flock "$0" sh -c "($1) <&8 &"', path,
                               f"read line; echo data >>{path}; echo $?; read line"], text=True,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as launcher:
            launcher.wait()
            print(file=launcher.stdin, flush=True)
            assert launcher.stdout.readline() == "0\n"
            assert subprocess.call(["flock", "--nonblock", other_path, "true"]) == 1
        # No copy of the job's descriptor outlasts the job.
        subprocess.run(["flock", "--timeout", "60", other_path, "true"], check=True)


@pytest.mark.parametrize(("fault", "family"), [("expulsion", "flock"), ("kill", "posix")])
def test_child_of_a_holder_without_a_main_thread_is_refused(cluster, fault, family):
    root = cluster.mounts[0]
    with Interpreter(root) as holder:
        holder.run_statements("lock = os.open(f'{root}/lock', os.O_RDWR | os.O_CREAT)",
                              LOCK_STATEMENTS[family])
        print(MAIN_THREAD_EXIT_STATEMENT, file=holder.process.stdin, flush=True)
        wait_until(lambda: not os.listdir(f"/proc/{holder.process.pid}/fd"))
        drop_locks_of_first_node(cluster, fault)
        assert holder.get_error("") == 1


@pytest.mark.parametrize("family", LOCK_STATEMENTS)
def test_daemon_that_cannot_trace_refuses_only_the_holder(cluster, family):
    cluster.restart_without_tracing("node-0")
    root = cluster.mounts[0]
    with Interpreter(root) as holder:
        holder.run_statements("lock = os.open(f'{root}/lock', os.O_RDWR | os.O_CREAT)",
                              LOCK_STATEMENTS[family])
        drop_locks_of_first_node(cluster, "expulsion")
        assert holder.get_error("os.mkdir(f'{root}/new')") == errno.EIO
        (root / "unrelated").mkdir()
        holder.get_error("os.close(lock)")
        wait_until(lambda: holder.get_error("os.mkdir(f'{root}/new')") == 0)


def test_holder_outside_the_pid_namespace_of_the_daemon_is_refused(cluster):
    root = cluster.directory / "contained"
    with mount_in_pid_namespace(cluster, root), Interpreter(root) as holder:
        holder.run_statements("lock = os.open(f'{root}/lock', os.O_RDWR | os.O_CREAT)",
                              LOCK_STATEMENTS["posix"])
        [launcher_pid] = list_children(os.getpid(), "unshare")
        [daemon_pid] = list_children(launcher_pid, "")
        with open_on_failing_node(cluster.mounts[1] / "lock") as successor:
            os.kill(daemon_pid, signal.SIGSTOP)
            try:
                fcntl.lockf(successor, fcntl.LOCK_EX)
            finally:
                os.kill(daemon_pid, signal.SIGCONT)
        wait_until(lambda: os.path.exists(root / "lock"))
        assert holder.get_error("os.mkdir(f'{root}/new')") == errno.EIO
        holder.get_error("os.close(lock)")
        holder.run_statements("os.mkdir(f'{root}/new')")


def test_expelled_sqlite_client_leaves_the_journal_of_its_successor(cluster):
    with Interpreter(cluster.mounts[0]) as first, Interpreter(cluster.mounts[1]) as second:
        for client in (first, second):
            client.run_statements("database = sqlite3.connect(f'{root}/db', timeout=60)",
                                  "database.isolation_level = None")
        first.run_statements(
            "database.execute('CREATE TABLE runs(state, payload)')", "database.execute('BEGIN')",
            "database.executemany('INSERT INTO runs VALUES (0, randomblob(1000))', [()] * 4000)",
            "database.execute('COMMIT')", "database.execute('BEGIN IMMEDIATE')",
            "database.execute('SELECT state FROM runs WHERE rowid = 1').fetchall()")
        cluster.pause("node-0")
        second.run_statements("database.execute('BEGIN IMMEDIATE')",
                              "database.execute('UPDATE runs SET state = 1, payload = randomblob(1500)')")
        cluster.resume("node-0")
        wait_until(lambda: os.path.exists(cluster.mounts[0] / "db"))
        for statement in ("UPDATE runs SET state = 2 WHERE rowid = 1", "COMMIT", "ROLLBACK"):
            first.get_error(f"database.execute({statement!r})")
        second.run_statements("database.execute('ROLLBACK')")
    with contextlib.closing(sqlite3.connect(cluster.mounts[1] / "db")) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        assert database.execute("SELECT count(*) FROM runs WHERE state = 0").fetchall() == [(4000,)]


@pytest.mark.sanitizer
def test_holder_of_a_lost_posix_lock_reads_its_file_only_under_a_new_lock(cluster):
    """SQLite requests no lock for a second connection if its process has one."""
    root = cluster.mounts[0]
    (root / "lock").write_bytes(b"data")
    read_statement = "assert os.pread(second, 4, 0) == b'data'"
    with Interpreter(root) as holder:
        holder.run_statements("lock = os.open(f'{root}/lock', os.O_RDONLY)",
                              "fcntl.lockf(lock, fcntl.LOCK_SH, 10, 100)")
        drop_locks_of_first_node(cluster, "expulsion")
        holder.run_statements("second = os.open(f'{root}/lock', os.O_RDONLY)")
        assert holder.get_error(read_statement) == errno.EIO
        assert (root / "lock").read_bytes() == b"data"
        holder.run_statements("fcntl.lockf(second, fcntl.LOCK_SH, 5, 100)")
        assert holder.get_error(read_statement) == errno.EIO
        holder.run_statements("fcntl.lockf(second, fcntl.LOCK_SH, 5, 105)", read_statement)
        holder.get_error("os.close(lock)")
        holder.run_statements("fcntl.lockf(second, fcntl.LOCK_UN)", read_statement)


def test_failed_descriptor_changes_no_attribute(cluster):
    path = cluster.mounts[0] / "file"
    changes = [lambda target: os.chmod(target, 0o600), lambda target: os.chown(target, 1, 1), os.utime,
               lambda target: os.setxattr(target, "user.name", b"value"),
               lambda target: os.removexattr(target, "user.name")]
    with open_on_failing_node(path) as failed:
        drop_locks_of_first_node(cluster, "expulsion")
        for change in changes:
            with expect_error(errno.EIO):
                change(failed)
            change(path)
        with open_on_failing_node(path) as current:
            for change in changes:
                with expect_error(errno.EIO):
                    change(failed)
                change(current)


@pytest.mark.parametrize("statement", ["os.read(data, 3)", "open(f'{root}/data').read()"],
                         ids=["reopened_descriptor", "new_descriptor"])
def test_holder_of_a_lost_lock_reads_no_later_version(cluster, statement):
    (cluster.mounts[1] / "data").write_bytes(b"old")
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"],
                              "data = os.open(f'{root}/data', os.O_RDONLY)")
        drop_locks_of_first_node(cluster, "expulsion")
        (cluster.mounts[1] / "data").write_bytes(b"new")
        assert holder.get_error(statement) == errno.EIO


@pytest.mark.parametrize(("fault", "family"), [("expulsion", "posix"), ("termination", "flock")])
def test_only_the_holder_of_a_lost_lock_is_refused_the_read_of_a_changed_file(cluster, fault, family):
    """The writer changes neither the size nor the name, and keeps its descriptor."""
    root = cluster.mounts[0]
    (cluster.mounts[1] / "data").write_bytes(b"old")
    read_statement = "assert os.pread(data, 3, 0) == %r"
    with (Interpreter(root) as holder, Interpreter(root) as unrelated,
          open_on_failing_node(cluster.mounts[1] / "data") as writer):
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS[family])
        drop_locks_of_first_node(cluster, fault)
        for program in (holder, unrelated):
            program.run_statements("data = os.open(f'{root}/data', os.O_RDONLY)", read_statement % b"old")
        for contents in (b"new", b"end"):
            os.pwrite(writer, contents, 0)
            unrelated.run_statements(read_statement % contents)
            assert holder.get_error("os.pread(data, 3, 0)") == errno.EIO
        holder.run_statements("assert subprocess.call(['cat', f'{root}/data'], stdout=sys.stderr) == 1")
        holder.get_error("os.close(lock)")
        wait_until(lambda: holder.get_error(read_statement % b"end") == 0)


def test_holder_of_a_lost_lock_reads_a_changed_file_under_a_new_lock(cluster):
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"])
        drop_locks_of_first_node(cluster, "expulsion")
        (cluster.mounts[1] / "lock").write_bytes(b"new")
        holder.run_statements(OPEN_STATEMENT)
        assert holder.get_error("os.pread(lock, 3, 0)") == errno.EIO
        holder.run_statements(LOCK_STATEMENTS["flock"], "assert os.pread(lock, 3, 0) == b'new'")


def test_child_of_a_posix_lock_holder_reads_no_later_version_of_the_locked_file(cluster):
    read_statement = "assert subprocess.call(['cat', f'{root}/lock'], stdout=sys.stderr) == %d"
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["posix"])
        drop_locks_of_first_node(cluster, "expulsion")
        (cluster.mounts[1] / "lock").write_bytes(b"new")
        holder.run_statements(read_statement % 1)
        assert (cluster.mounts[0] / "lock").read_bytes() == b"new"
        holder.get_error("os.close(lock)")
        holder.run_statements(read_statement % 0)
