"""A lock that is lost in an expulsion or a restart of the daemon stops the mount until its release."""

import contextlib
import errno
import fcntl
import os
import signal
import sqlite3
import struct
import subprocess
import time

import pytest
from harness import open_descriptor, run_gyrefs, wait_until
from lost_locks_support import (DAEMONIZE_STATEMENT, FORK_PROGRAM, LOCK_STATEMENTS, MAP_STATEMENT,
                                MKDIR_STATEMENT, OPEN_STATEMENT, START_DAEMON_STATEMENT, Interpreter,
                                drop_locks_of_first_node, find_holder_file, mount_in_container)
from system_calls import expect_error, open_on_failing_node

REFUSED_STATEMENTS = [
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
    "os.open(f'{root}/data', os.O_RDONLY)",
    "os.listdir(root)",
    "os.readlink(f'{root}/link')",
    "os.getxattr(f'{root}/data', 'user.name')",
]
SERVED_STATEMENTS = ["assert os.stat(f'{root}/data').st_size == 4", "os.statvfs(root)"]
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
UNLOCK_STATEMENTS = {
    "posix": "fcntl.lockf(lock, fcntl.LOCK_UN)", "flock": "fcntl.flock(lock, fcntl.LOCK_UN)",
    "ofd": "fcntl.fcntl(lock, fcntl.F_OFD_SETLK, struct.pack('hhqqi4x', fcntl.F_UNLCK, 0, 0, 0, 0))"}


@pytest.fixture
def cluster(make_cluster):
    """The timeout must not end a holder of these tests."""
    return make_cluster(nodes=2, lost_lock_timeout="0s")


def continue_in_orphan(interpreter):
    interpreter.run_statements("parent_id = os.getpid()", DAEMONIZE_STATEMENT,
                               "while os.getppid() == parent_id: os.sched_yield()")


@pytest.mark.sanitizer
@pytest.mark.parametrize("fault", FAULTS)
def test_mount_is_stopped_until_each_lost_lock_is_closed(cluster, fault):
    root = cluster.mounts[0]
    (root / "data").write_bytes(b"data")
    (root / "link").symlink_to("data")
    with contextlib.ExitStack() as stack:
        holders = {family: stack.enter_context(Interpreter(root)) for family in LOCK_STATEMENTS}
        former_holder, reader = (stack.enter_context(Interpreter(root)) for _ in range(2))
        for family, holder in holders.items():
            holder.run_statements(f"path = f'{{root}}/{family}'",
                                  "lock = os.open(path, os.O_RDWR | os.O_CREAT)", LOCK_STATEMENTS[family])
        former_holder.run_statements("lock = os.open(f'{root}/unlocked', os.O_RDWR | os.O_CREAT)",
                                     LOCK_STATEMENTS["posix"], UNLOCK_STATEMENTS["posix"])
        reader.run_statements("os.open(f'{root}/posix', os.O_RDONLY)")
        if fault == "expulsion":
            reader.run_statements("os.dup(os.open(f'{root}/flock', os.O_RDONLY))")
        drop_locks_of_first_node(cluster, fault)

        for family, holder in holders.items():
            for program in (holder, reader):
                errors = {statement: program.get_error(statement) for statement in REFUSED_STATEMENTS}
                assert errors == dict.fromkeys(REFUSED_STATEMENTS, errno.EIO), family
                program.run_statements(*SERVED_STATEMENTS)
            assert cluster.get_stats(0)["lost_lock_refusal_count"] > 0
            assert holder.get_error("os.close(lock)") != 0
        assert (cluster.mounts[1] / "data").read_bytes() == b"data"
        assert not (cluster.mounts[1] / "new").exists()
        for family, holder in holders.items():
            holder.run_statements("lock = os.open(path, os.O_RDWR)", LOCK_STATEMENTS[family],
                                  "os.write(lock, b'current')", "os.utime(f'{root}/data')")


@pytest.mark.parametrize("family", LOCK_STATEMENTS)
def test_unlock_of_a_lost_lock_fails_and_ends_the_stop(cluster, family):
    (cluster.mounts[1] / "lock").write_bytes(b"old")
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, "reader = os.open(f'{root}/lock', os.O_RDONLY)",
                              LOCK_STATEMENTS[family])
        drop_locks_of_first_node(cluster, "expulsion")
        (cluster.mounts[1] / "lock").write_bytes(b"new")
        for statement in ("os.pread(reader, 3, 0)", "fcntl.lockf(reader, fcntl.LOCK_SH)",
                          "fcntl.flock(reader, fcntl.LOCK_SH)", UNLOCK_STATEMENTS[family]):
            assert holder.get_error(statement) == errno.EIO, statement
        holder.run_statements("assert os.pread(reader, 3, 0) == b'new'", OPEN_STATEMENT,
                              LOCK_STATEMENTS[family])


@pytest.mark.parametrize("fault", ["expulsion", "kill"])
def test_status_names_the_file_and_the_holder_of_a_lost_lock(cluster, fault):
    def get_status_output():
        return run_gyrefs("status", cluster.config_path, check=False).stdout

    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"])
        drop_locks_of_first_node(cluster, fault)
        wait_until(lambda: f"/lock in process {holder.process.pid} " in get_status_output())
        assert "is degraded" in get_status_output()
    wait_until(lambda: "is healthy" in get_status_output())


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
    finally:
        outputs = {name: shell.communicate("\n")[0] for name, shell in shells.items()}
    assert outputs == dict.fromkeys(SHELL_PATTERNS, "1\n")
    assert list(cluster.mounts[1].glob("*.new")) == []
    subprocess.run(["flock", root / "parent", "touch", root / "unrelated"], check=True)


@pytest.mark.parametrize(("faults", "family"), [(["expulsion"], "flock"), (["kill", "kill"], "posix"),
                                                (["termination"], "ofd")], ids=FAULTS)
def test_orphans_and_unrelated_processes_are_refused_until_the_release(cluster, faults, family):
    root = cluster.mounts[0]
    with Interpreter(root) as holder, Interpreter(root, start_new_session=True) as unrelated:
        holder.run_statements("earlier_job = start_orphan()", OPEN_STATEMENT, LOCK_STATEMENTS[family],
                              "job = start_orphan()")
        unrelated.run_statements("job = start_orphan()")
        for fault in faults:
            drop_locks_of_first_node(cluster, fault)
        jobs = [(holder, "earlier_job"), (holder, "job"), (holder, "start_orphan()"), (unrelated, "job")]
        for program, job in jobs:
            assert program.get_error(f"create_in_orphan({job})") == errno.EIO
        assert not (cluster.mounts[1] / "new").exists()
        holder.get_error("os.close(lock)")
        for program, job in jobs:
            program.run_statements(f"create_in_orphan({job})")


def test_job_that_is_orphaned_while_no_daemon_runs_changes_nothing(cluster):
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["posix"])
        cluster.kill("node-0")
        holder.run_statements("job = start_orphan()")
        cluster.start("node-0")
        assert holder.get_error("create_in_orphan(job)") == errno.EIO


def test_job_of_an_unrecorded_orphan_from_during_a_restart_changes_nothing(cluster):
    """The opener locks the description after the exit of the orphan's parent."""
    with Interpreter(cluster.mounts[0]) as program:
        program.run_statements(OPEN_STATEMENT, f"exec({FORK_PROGRAM!r})", "holder_id = os.getpid()",
                               "grant_pipe = os.pipe()",
                               f"signal.signal(signal.SIGUSR1, lambda *_: [{LOCK_STATEMENTS['flock']}, "
                               "os.write(grant_pipe[1], b'1')])", "continue_in_child(os.fork())")
        continue_in_orphan(program)
        program.run_statements("os.kill(holder_id, signal.SIGUSR1)", "os.read(grant_pipe[0], 1)")
        cluster.terminate("node-0")
        program.get_error("os.close(lock)")
        cluster.start("node-0")
        continue_in_orphan(program)
        assert program.get_error(MKDIR_STATEMENT) == errno.EIO


def test_orphan_of_a_reused_id_that_exits_during_the_restart_changes_nothing(cluster):
    with Interpreter(cluster.mounts[0], start_new_session=True) as program:
        program.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["posix"], f"exec({FORK_PROGRAM!r})")
        with Interpreter(cluster.mounts[0]) as unrelated:
            unrelated.run_statements("os.mkdir(f'{root}/unrelated')")
            cluster.terminate("node-0")
        if clone_error := program.get_error(f"continue_in_child(fork_with_id({unrelated.process.pid}))"):
            pytest.skip(f"clone3 with set_tid={unrelated.process.pid} failed: {os.strerror(clone_error)}")
        continue_in_orphan(program)
        cluster.start("node-0")
        assert program.get_error(MKDIR_STATEMENT) == errno.EIO


@pytest.mark.parametrize("fault", ["expulsion", "kill"])
def test_inherited_descriptor_keeps_the_mount_stopped_after_the_close_of_the_locker(cluster, fault):
    root = cluster.mounts[0]
    with contextlib.ExitStack() as stack:
        with open_on_failing_node(root / "lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            holder = stack.enter_context(Interpreter(root, pass_fds=[lock], start_new_session=True))
        holder.run_statements("job = start_orphan()")
        drop_locks_of_first_node(cluster, fault)
        assert holder.get_error("create_in_orphan(job)") == errno.EIO
        holder.get_error(f"os.close({lock})")
        holder.run_statements("create_in_orphan(job)")


@pytest.mark.parametrize("fault", ["expulsion", "kill"])
def test_holder_with_only_a_mapping_of_the_locked_file_changes_nothing(cluster, fault):
    root = cluster.mounts[0]
    (root / "lock").write_bytes(b"data")
    with Interpreter(root) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"], MAP_STATEMENT, "os.close(lock)")
        drop_locks_of_first_node(cluster, fault)
        assert holder.get_error(MKDIR_STATEMENT) == errno.EIO
    (root / "directory").mkdir()


def test_holder_that_has_exited_during_a_restart_does_not_stop_the_mount(cluster):
    root = cluster.mounts[0]
    with open_on_failing_node(root / "other"):
        with Interpreter(root) as holder:
            holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"])
            cluster.kill("node-0")
        cluster.start("node-0")
        (root / "directory").mkdir()


def test_holder_file_of_the_previous_release_stops_the_mount(cluster):
    root = cluster.mounts[0]
    with Interpreter(root) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["posix"])
        status = (root / "lock").stat()
        path = find_holder_file(cluster)
        cluster.kill("node-0")
        path.unlink()
        mount_key = path.name.split("-")[1]
        holder_path = path.with_name(f"holders-{mount_key}-1")
        forks_path = path.with_name(f"forks-of-holders-{mount_key}")
        task = (holder.process.pid, time.clock_gettime_ns(time.CLOCK_BOOTTIME))
        slot = struct.pack("6Q2I", status.st_dev, status.st_ino, *task, *task, 0, 1)
        holder_path.write_bytes(bytes(len(slot)) + slot)
        forks_path.touch()
        cluster.start("node-0")
        assert holder.get_error(MKDIR_STATEMENT) == errno.EIO
        assert not holder_path.exists() and not forks_path.exists()
        holder.get_error("os.close(lock)")
        holder.run_statements(MKDIR_STATEMENT)


def test_lock_fails_while_its_holder_cannot_be_recorded(cluster):
    with (mount_in_container(cluster, "--mount-proc") as (container, start_program),
          start_program() as holder, open_descriptor(cluster.mounts[1] / "lock") as contender):
        # This mount exists only in the mount namespace of the container.
        container.run_statements("os.system('mount -t tmpfs -o ro,mode=700 tmpfs /run/gyrefs-locks')")
        holder.run_statements(OPEN_STATEMENT)
        assert holder.get_error(LOCK_STATEMENTS["flock"]) == errno.ENOLCK
        fcntl.flock(contender, fcntl.LOCK_EX)
        fcntl.flock(contender, fcntl.LOCK_UN)
        container.run_statements("os.system('umount /run/gyrefs-locks')")
        holder.run_statements(LOCK_STATEMENTS["flock"])


@pytest.mark.parametrize("unshare_option", ["--mount-proc", "--mount"], ids=["own_proc", "proc_of_the_host"])
@pytest.mark.parametrize("fault", ["expulsion", "termination"])
def test_orphan_beside_a_daemon_in_a_container_is_refused(cluster, unshare_option, fault):
    with mount_in_container(cluster, unshare_option) as (container, start_program), start_program() as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["posix"], "job = start_orphan()")
        if fault == "termination":
            container.run_statements("daemon.terminate()", "daemon.wait()", START_DAEMON_STATEMENT)
        else:
            with open_on_failing_node(cluster.mounts[1] / "lock") as successor:
                container.run_statements(f"daemon.send_signal({signal.SIGSTOP:d})")
                fcntl.lockf(successor, fcntl.LOCK_EX)
                container.run_statements(f"daemon.send_signal({signal.SIGCONT:d})")
        wait_until(lambda: container.get_error("os.stat(f'{root}/lock')") == 0)
        assert holder.get_error("create_in_orphan(job)") == errno.EIO
        holder.get_error("os.close(lock)")
        holder.run_statements("create_in_orphan(job)")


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
        for start, expected_error in [(0, 0), (10, errno.EIO)]:
            assert holder.get_error("os.mkdir(f'{root}/new')") == errno.EIO
            statement = f"fcntl.lockf(lock, fcntl.LOCK_UN, 10, {start}, os.SEEK_END)"
            assert holder.get_error(statement) == expected_error
        holder.run_statements("os.mkdir(f'{root}/new')")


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


@pytest.mark.parametrize("mode", ["IMMEDIATE", "EXCLUSIVE"])
def test_sqlite_rollback_releases_all_lost_locks(cluster, mode):
    """SQLite unlocks its ranges one by one, and omits the remaining ones after an error."""
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements("database = sqlite3.connect(f'{root}/db', isolation_level=None)",
                              "database.execute('CREATE TABLE runs(state)')",
                              f"database.execute('BEGIN {mode}')")
        drop_locks_of_first_node(cluster, "expulsion")
        assert holder.get_error(MKDIR_STATEMENT) == errno.EIO
        holder.run_statements("database.rollback()", MKDIR_STATEMENT)


def test_status_names_the_locker_and_not_an_earlier_reader_of_the_file(cluster):
    with Interpreter(cluster.mounts[0]) as reader, Interpreter(cluster.mounts[0]) as holder:
        reader.run_statements(OPEN_STATEMENT)
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"])
        drop_locks_of_first_node(cluster, "expulsion")
        expected_text = f"lock in process {holder.process.pid} "
        wait_until(lambda: expected_text in run_gyrefs("status", cluster.config_path, check=False).stdout)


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


def test_child_of_a_posix_lock_holder_reads_no_later_version_of_the_locked_file(cluster):
    read_statement = "assert subprocess.call(['cat', f'{root}/lock'], stdout=sys.stderr) == %d"
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["posix"])
        drop_locks_of_first_node(cluster, "expulsion")
        (cluster.mounts[1] / "lock").write_bytes(b"new")
        holder.run_statements(read_statement % 1)
        holder.get_error("os.close(lock)")
        holder.run_statements(read_statement % 0)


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


def test_holder_of_a_lost_lock_reads_no_later_version_beside_a_lock_of_another_process(cluster):
    local, remote = cluster.get_paths("data")
    remote.write_bytes(b"old")
    with Interpreter(cluster.mounts[0]) as holder, open_descriptor(local, os.O_RDONLY) as descriptor:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"],
                              "data = os.open(f'{root}/data', os.O_RDONLY)")
        drop_locks_of_first_node(cluster, "expulsion")
        remote.write_bytes(b"new")
        with expect_error(errno.EIO):
            fcntl.lockf(descriptor, fcntl.LOCK_SH)
        assert holder.get_error("os.pread(data, 3, 0)") == errno.EIO


@pytest.mark.parametrize("statement", ["os.sendfile(os.pipe()[1], data, 0, 3)", "os.pread(data, 3, 0)"],
                         ids=["sendfile", "read"])
def test_read_that_waits_during_the_loss_of_a_lock_fails(cluster, statement):
    (cluster.mounts[1] / "data").write_bytes(b"old")
    with Interpreter(cluster.mounts[0]) as holder, open_descriptor(cluster.mounts[1] / "lock") as successor:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"],
                              "data = os.open(f'{root}/data', os.O_RDONLY)")
        cluster.pause("node-0")
        try:
            print(statement, file=holder.process.stdin, flush=True)
            fcntl.flock(successor, fcntl.LOCK_EX)
            (cluster.mounts[1] / "data").write_bytes(b"new")
        finally:
            cluster.resume("node-0")
        assert int(holder.process.stdout.readline()) == errno.EIO
