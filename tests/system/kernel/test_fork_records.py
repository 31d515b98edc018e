"""The orphan of a lock holder is refused although the daemon has missed the fork of its exited parent."""

import contextlib
import ctypes
import errno
import itertools
import os
import socket
import statistics
import subprocess
import time
from pathlib import Path

import pytest
from fork_records_support import (FORK_PROGRAM, MKDIR_STATEMENT, REPARENT_STATEMENTS, continue_in_orphan,
                                  continue_in_orphan_that_shares_the_lock, requires_proc_children,
                                  run_job_after_restart, start_child_with_reused_id, wait_for_start_times)
from harness import MIB, make_command, wait_until
from lost_locks_support import (DAEMONIZE_STATEMENT, LOCK_STATEMENTS, NETLINK_CONNECTOR, OPEN_STATEMENT,
                                Interpreter, drop_locks_of_first_node, skip_without_process_connector)

SYS_PIDFD_GETFD = 438
SO_RCVBUFFORCE = 33
FLOCK_COMMAND_STATEMENT = "subprocess.run(['flock', str(lock)], pass_fds=[lock], check=True)"
# The subshell can start its job within one clock tick of its own start. The forks cause a compaction.
SHORT_LOCKER_SCRIPT = """
exec 8<&0 9>"$0/lock"
(flock 9; (read line <&8; touch "$0/new"; echo $?; kill $$) 9>&- &)
for index in $(seq 1200); do (:); done
echo locked; exec sleep 300
"""
# After one line of input, starts a job for `create_in_orphan` without the descriptor $1, and exits.
LATE_ORPHAN_SCRIPT = """
lock=$1; exec 8<&0; read line
(read line <&8; LC_ALL=C touch "$0/new" 2>&1 && echo) {lock}>&- &
"""
THREAD_POOL_STATEMENT = "import concurrent.futures as futures; pool = futures.ThreadPoolExecutor(1)"
THREAD_OPEN_STATEMENT = f"pool.submit(exec, {OPEN_STATEMENT!r}, globals()).result()"
THREAD_EXIT_STATEMENTS = ["task_path = pool.submit(os.path.realpath, '/proc/thread-self').result()",
                          "pool.shutdown()", "while os.path.exists(task_path): os.sched_yield()"]


@pytest.fixture
def cluster(make_cluster):
    skip_without_process_connector()
    return make_cluster(nodes=2)


@pytest.mark.parametrize(("fault", "lock_statement", "variant"), [
    pytest.param("expulsion", FLOCK_COMMAND_STATEMENT, "unrecorded", marks=pytest.mark.sanitizer),
    ("expulsion", LOCK_STATEMENTS["flock"], "recorded"), ("kill", LOCK_STATEMENTS["ofd"], "orphaned"),
    ("termination", LOCK_STATEMENTS["flock"], "late_job")],
    ids=["unrecorded", "recorded", "orphaned", "late_job"])
def test_job_of_an_exited_locker_changes_nothing(cluster, fault, lock_statement, variant):
    """Equals `exec 9>lock; (flock 9; job 9>&- &)`. The late job starts after the fault."""
    root = cluster.mounts[0]
    with Interpreter(root, start_new_session=True) as program, Interpreter(root) as other_holder:
        if variant == "recorded":
            other_holder.run_statements("lock = open(f'{root}/other', 'w')", LOCK_STATEMENTS["posix"])
        program.run_statements(OPEN_STATEMENT, f"exec({FORK_PROGRAM!r})", "continue_in_child(os.fork())")
        if variant == "orphaned":
            continue_in_orphan(program)
        # The start times in /proc have a resolution of 10 ms.
        time.sleep(0.02)
        program.run_statements(lock_statement)
        if variant == "late_job":
            drop_locks_of_first_node(cluster, fault)
            wait_for_start_times(cluster)
        if variant == "orphaned":
            # The locker remains a zombie, because this process has adopted it.
            program.run_statements(*REPARENT_STATEMENTS)
        else:
            continue_in_orphan(program)
        program.get_error("os.close(lock)")
        if variant != "late_job":
            drop_locks_of_first_node(cluster, fault)
        assert program.get_error(MKDIR_STATEMENT) == errno.EIO


def test_job_of_a_short_lived_locker_changes_nothing_after_a_compaction(cluster):
    with subprocess.Popen(["sh", "-c", SHORT_LOCKER_SCRIPT, cluster.mounts[0]], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        assert shell.stdout.readline() == "locked\n"
        drop_locks_of_first_node(cluster, "termination")
        assert shell.communicate("\n")[0] == "1\n"


def assert_job_of_an_earlier_child_is_refused(cluster, holder, statements_before_lock=()):
    holder.run_statements(f"script = {LATE_ORPHAN_SCRIPT!r}",
                          "child = subprocess.Popen(['bash', '-c', script, root, str(lock)], text=True, "
                          "pass_fds=[lock], stdin=subprocess.PIPE, stdout=subprocess.PIPE)",
                          *statements_before_lock, LOCK_STATEMENTS["flock"],
                          "print(file=child.stdin, flush=True)", "child.wait()")
    drop_locks_of_first_node(cluster, "expulsion")
    assert holder.get_error("create_in_orphan(child)") == errno.EIO


@requires_proc_children
def test_job_of_an_unrecorded_child_that_shares_the_lock_changes_nothing(cluster):
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT)
        assert_job_of_an_earlier_child_is_refused(cluster, holder)


@requires_proc_children
@pytest.mark.parametrize("statements", [[], THREAD_EXIT_STATEMENTS], ids=["running", "exited"])
def test_job_of_an_unrecorded_child_of_another_thread_changes_nothing(cluster, statements):
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(THREAD_POOL_STATEMENT, THREAD_OPEN_STATEMENT, *statements)
        assert_job_of_an_earlier_child_is_refused(cluster, holder)


@requires_proc_children
def test_job_of_an_unrecorded_child_beside_an_older_reparented_child_changes_nothing(cluster):
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(THREAD_POOL_STATEMENT,
                              "older = pool.submit(subprocess.Popen, 'cat', stdin=subprocess.PIPE).result()")
        # The start times in /proc have a resolution of 10 ms.
        time.sleep(0.02)
        holder.run_statements(OPEN_STATEMENT)
        assert_job_of_an_earlier_child_is_refused(cluster, holder, THREAD_EXIT_STATEMENTS)


@pytest.mark.parametrize("fault", ["expulsion", "termination"])
def test_job_of_an_orphaned_locker_changes_nothing_after_the_exit_of_the_opening_thread(cluster, fault):
    with Interpreter(cluster.mounts[0]) as program:
        program.run_statements(THREAD_POOL_STATEMENT, THREAD_OPEN_STATEMENT, *THREAD_EXIT_STATEMENTS,
                               f"exec({FORK_PROGRAM!r})", "continue_in_child(os.fork())")
        continue_in_orphan(program)
        program.run_statements(FLOCK_COMMAND_STATEMENT, "os.close(lock)", *REPARENT_STATEMENTS)
        drop_locks_of_first_node(cluster, fault)
        assert program.get_error(MKDIR_STATEMENT) == errno.EIO


@pytest.mark.parametrize("script", [
    '(exec 8<"$0/other"; (sleep 0.3 & flock 8; flock 9; run_job &); true); sleep 0.4',
    '( (flock 9; run_job & exec 9<&-; echo >"$1"; wait) & ); read line <"$1"',
    '( (flock 9; echo >"$1"; run_job) & ); read line <"$1"'],
    ids=["two_locks", "child_of_detached_locker", "detached_locker"])
def test_job_of_a_nested_subshell_changes_nothing_after_a_compaction(cluster, script):
    assert run_job_after_restart(cluster, f'exec 9<"$0/lock"; {script}') == 1


@requires_proc_children
def test_job_of_one_of_many_unrecorded_descendants_changes_nothing(cluster):
    script = """exec 9<"$0/lock"
                ( (echo >"$1"; read line <"$1.grant"; run_job &); true) &
                mkfifo "$1.grant"; read line <"$1"; child_id=$!
                for index in $(seq 1030); do sleep 300 9<&- & done
                flock 9; echo >"$1.grant"; wait $child_id"""
    assert run_job_after_restart(cluster, script) == 1


def test_orphan_of_a_child_from_just_before_the_open_is_not_refused(cluster):
    script = '(read line <"$1"; run_job &) & exec 9<"$0/lock"; flock 9; echo >"$1"; wait'
    assert run_job_after_restart(cluster, script) == 0


@pytest.mark.parametrize("statement", ["fcntl.flock(lock, fcntl.LOCK_UN)",
                                       f"os.close(lock); {OPEN_STATEMENT}"], ids=["unlock", "reopen"])
def test_children_of_the_opener_are_not_read_for_each_lock(cluster, statement):
    child_count, lock_count = 200, 40

    def get_read_count():
        return int(Path(f"/proc/{cluster.pids['node-0']}/io").read_text().split()[5])

    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, "children = [subprocess.Popen('cat', stdin=subprocess.PIPE) "
                                              f"for _ in range({child_count})]")
        read_counts = []
        for _ in range(lock_count):
            initial_count = get_read_count()
            holder.run_statements(LOCK_STATEMENTS["flock"])
            read_counts.append(get_read_count() - initial_count)
            holder.run_statements(statement, "os.system('true')")
        assert sorted(read_counts)[lock_count // 2] < child_count


def test_exit_of_a_lazily_unmounted_daemon_leaves_the_records_of_its_successor(cluster):
    root = cluster.directory / "remounted"
    root.mkdir()
    (cluster.mounts[1] / "lock").touch()
    with contextlib.ExitStack() as stack:
        def start_daemon():
            daemon = stack.enter_context(subprocess.Popen(make_command("mount", cluster.config_path, root)))
            stack.callback(daemon.terminate)
            wait_until((root / "lock").exists)
            return daemon

        first_daemon = start_daemon()
        with Interpreter(root) as former_holder, Interpreter(root) as holder:
            former_holder.run_statements("lock = open(f'{root}/other', 'w')", LOCK_STATEMENTS["posix"],
                                         "os.system('true')")
            subprocess.run(["umount", "--lazy", root], check=True)
            second_daemon = start_daemon()
            holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["posix"], "job = start_orphan()")
            former_holder.get_error("lock.close()")
            for daemon in (first_daemon, second_daemon):
                daemon.terminate()
                daemon.wait(60)
            start_daemon()
            assert holder.get_error("create_in_orphan(job)") == errno.EIO


def test_orphan_from_between_the_open_and_the_grant_is_not_refused(cluster):
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements("other = open(f'{root}/other', 'w')", "fcntl.lockf(other, fcntl.LOCK_EX)",
                              OPEN_STATEMENT, "job = start_orphan()", FLOCK_COMMAND_STATEMENT,
                              "other.close()")
        drop_locks_of_first_node(cluster, "expulsion")
        assert holder.get_error(MKDIR_STATEMENT) == errno.EIO
        holder.run_statements("create_in_orphan(job)")


def copy_connector_socket(process_id):
    pidfd = os.pidfd_open(process_id)
    try:
        for path in Path(f"/proc/{process_id}/fd").iterdir():
            with contextlib.suppress(OSError, ValueError):
                if not os.readlink(path).startswith("socket:"):
                    continue
                descriptor = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, pidfd, int(path.name), 0)
                with socket.socket(fileno=descriptor) as copy:
                    if (copy.family, copy.proto) == (socket.AF_NETLINK, NETLINK_CONNECTOR):
                        # socket.dup would clear O_NONBLOCK of the daemon.
                        return socket.socket(fileno=os.dup(descriptor))
    finally:
        os.close(pidfd)
    pytest.skip(f"pidfd_getfd returned no connector socket of process_id={process_id}")


def overflow_connector_buffer(cluster):
    """Leaves node-0 paused. The kernel drops its events until it has read the queued ones."""
    with copy_connector_socket(cluster.pids["node-0"]) as connector:
        cluster.pause("node-0")
        # The minimum size replaces 40,000 forks.
        connector.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 0)
        subprocess.run(["sh", "-c", "for index in $(seq 20); do (:); done"], check=True)
        connector.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 * MIB)


@pytest.mark.parametrize("gap", ["restart", "dropped_events"])
def test_orphan_of_a_child_with_a_reused_id_changes_nothing(cluster, gap):
    callbacks = {"restart": (lambda: cluster.terminate("node-0"), lambda: cluster.start("node-0")),
                 "dropped_events": (lambda: overflow_connector_buffer(cluster),
                                    lambda: cluster.resume("node-0"))}
    with start_child_with_reused_id(cluster, *callbacks[gap]) as child:
        wait_for_start_times(cluster)
        continue_in_orphan(child)
        if gap == "dropped_events":
            drop_locks_of_first_node(cluster, "termination")
        assert child.get_error(MKDIR_STATEMENT) == errno.EIO


@pytest.mark.parametrize("fault", ["expulsion", "termination"])
def test_job_of_an_unrecorded_orphan_that_shares_the_lock_changes_nothing(cluster, fault):
    with Interpreter(cluster.mounts[0]) as program, Interpreter(cluster.mounts[0]) as unrelated:
        continue_in_orphan_that_shares_the_lock(program)
        program.run_statements("os.close(lock)", *REPARENT_STATEMENTS)
        unrelated.run_statements(*REPARENT_STATEMENTS)
        drop_locks_of_first_node(cluster, fault)
        assert program.get_error(MKDIR_STATEMENT) == errno.EIO
        unrelated.run_statements(MKDIR_STATEMENT)


def test_job_of_a_detached_locker_changes_nothing_after_many_later_locks(cluster):
    script = """exec 9<"$0/lock"; sleep 0.05
                ( (read line <"$1"; flock 9; exec 9<&-; run_job & echo >"$1.locked"; wait) &)
                mkfifo "$1.locked"; sleep 0.05; flock --shared 9; echo >"$1"; read line <"$1.locked"
                for index in $(seq 40); do flock 9; done"""
    assert run_job_after_restart(cluster, script) == 1


def test_writes_of_a_permitted_job_do_not_read_every_process(cluster):
    process_count, write_count = 200, 9
    io_path = Path("/proc") / str(cluster.pids["node-0"]) / "io"
    with Interpreter(cluster.mounts[0]) as unrelated, Interpreter(cluster.mounts[0]) as job:
        start_expression = "subprocess.Popen('cat', stdin=subprocess.PIPE, pass_fds=[%s])"
        unrelated.run_statements(f"children = [{start_expression % ''} for _ in range({process_count})]")
        job.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"])
        # The start times in /proc have a resolution of 10 ms.
        time.sleep(0.05)
        job.run_statements(f"service = {start_expression % 'lock'}", DAEMONIZE_STATEMENT, "os.close(lock)")
        job.process.wait()
        drop_locks_of_first_node(cluster, "expulsion")
        job.run_statements("log = os.open(f'{root}/log', os.O_WRONLY | os.O_APPEND | os.O_CREAT)")
        read_totals = []
        for _ in range(write_count):
            job.run_statements("os.write(log, b'record')")
            read_totals.append(int(io_path.read_text().partition("syscr:")[2].split()[0]))
    assert statistics.median(end - start for start, end in itertools.pairwise(read_totals)) < process_count


def test_job_is_not_refused_for_the_second_lock_of_its_sibling(cluster):
    script = """exec 8<"$0/other"; flock 8; exec 9<"$0/lock"
                (exec 8<&- 9<&-; (read line <"$1"
                                  (exec 8>"$0/second"; flock 8; touch "$1.locked"; exec sleep 300) &
                                  until [ -e "$1.locked" ]; do sleep 0.05; done
                                  run_job & wait) &)
                sleep 0.05; flock 9; exec 8<&-; echo >"$1" """
    assert run_job_after_restart(cluster, script) == 0


def test_job_of_a_detached_locker_with_two_openers_changes_nothing(cluster):
    script = """exec 9<"$0/lock"; sleep 0.05
                (exec 8<"$0/other"; (read line <"$1"; flock 8; flock 9; run_job &) &)
                echo >"$1" """
    assert run_job_after_restart(cluster, script) == 1


def test_job_of_a_detached_locker_that_upgrades_the_lock_changes_nothing(cluster):
    script = """exec 9<"$0/lock"; sleep 0.05
                ( (read line <"$1"; flock 9; exec 9<&-; run_job & wait) &)
                sleep 0.05; flock --shared 9; echo >"$1" """
    assert run_job_after_restart(cluster, script) == 1


@requires_proc_children
def test_job_of_a_child_from_the_tick_of_the_open_changes_nothing(cluster):
    """The loop repeats until the open and the fork are in one clock tick, for at most 200 iterations."""
    script = """for remaining_count in {199..0}; do
                    read start_uptime idle_time </proc/uptime; exec 9<"$0/lock"
                    (exec 9<&-; read line <"$1"; run_job &) &
                    read end_uptime idle_time </proc/uptime
                    [[ $end_uptime = $start_uptime || $remaining_count = 0 ]] && break
                    kill -KILL $!; wait
                done
                sleep 0.3; flock 9; echo >"$1"; wait"""
    assert run_job_after_restart(cluster, script) == 1
