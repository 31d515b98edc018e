"""Unmodified programs on several mounts, compared with a local directory."""

import contextlib
import json
import os
import random
import re
import sqlite3
import subprocess
from pathlib import Path

import pytest
from harness import MIB, open_descriptor, run_concurrently, wait_until

SOURCE_DIRECTORY = Path(__file__).parents[3] / "src"
FORTRAN_SOURCE = Path(__file__).parents[1] / "programs/fortran_io.f90"
TAR = ["tar", "--acls", "--xattrs", "--sparse", "--format=posix"]
# By default, rsync ignores the nanoseconds when it decides whether to set the time of a symbolic link.
RSYNC = ["rsync", "-aAHSX", "--modify-window=-1"]
GIT = ["git", "-c", "user.name=Test", "-c", "user.email=test@example.invalid"]
MAKEFILE = """
program: main.o $(patsubst %.c,%.o,$(wildcard part*.c))
\tgcc -o $@ $^
"""


def run_program(directory, *command):
    """Returns the standard output of `command`, which must succeed and print no warning."""
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, ""), f"{command}: {result.stdout}"
    return result.stdout


def describe_tree(root):
    """Returns what an archiver preserves of each entry below `root`, by relative path."""

    def describe_entry(path):
        status = path.lstat()
        content = os.readlink(path) if path.is_symlink() else path.is_file() and path.read_bytes()
        attributes = {name: os.getxattr(path, name) for name in os.listxattr(path, follow_symlinks=False)}
        return (status.st_mode, status.st_nlink, status.st_uid, status.st_gid, status.st_mtime_ns, content,
                attributes)

    return {path.relative_to(root): describe_entry(path) for path in root.rglob("*")}


@pytest.fixture
def tree(tmp_path):
    """A local source tree, with an example of each special case."""
    root = tmp_path / "tree"
    run_program(tmp_path, "cp", "-r", SOURCE_DIRECTORY, root)
    (root / "large").write_bytes(random.Random(1).randbytes(20 * MIB + 1))
    (root / "empty").touch(0o400)
    with open_descriptor(root / "sparse") as descriptor:
        os.pwrite(descriptor, b"data", 5 * MIB)
        os.ftruncate(descriptor, 10 * MIB)
    os.link(root / "large", root / "base/hard link")
    os.symlink("../large", root / "base/symbolic link")
    os.chown(root / "large", 1000, 1001)
    os.chmod(root / "large", 0o4750)
    os.setxattr(root / "sparse", "user.origin", b"forecast")
    return root


@pytest.mark.parametrize("copy", [
    pytest.param(lambda source, target: run_program(target, "cp", "-a", f"{source}/.", "."), id="cp"),
    pytest.param(lambda source, target: run_program(target, *RSYNC, f"{source}/", "."), id="rsync"),
    pytest.param(lambda source, target: (run_program(source, *TAR, "-cf", target.with_suffix(".tar"), "."),
                                         run_program(target, *TAR, "-xf", target.with_suffix(".tar"))),
                 id="tar"),
])
def test_copy_of_a_copy_equals_the_local_tree(cluster, tree, copy):
    first, second = cluster.get_paths("first"), cluster.get_paths("second")
    for source, target in ((tree, first[0]), (first[1], second[2])):
        target.mkdir()
        copy(source, target)
    assert describe_tree(second[3]) == describe_tree(tree)
    assert (second[3] / "sparse").stat().st_blocks * 512 <= MIB
    run_program(cluster.mounts[1], "rm", "-r", "first", "second")


def test_tail_follows_a_log_that_other_nodes_write_and_rotate(cluster, tmp_path):
    paths = cluster.get_paths("log")
    paths[1].touch()
    output_path = tmp_path / "output"
    expected = ""
    with output_path.open("w") as output, subprocess.Popen(
            ["tail", "-F", "-n", "+1", "--sleep-interval=0.05", paths[0]], stdout=output) as tail:
        try:
            for index in range(12):
                if index % 4 == 3:
                    paths[3].rename(paths[3].with_suffix(".old"))
                run_program(cluster.mounts[1 + index % 2], "sh", "-c", f"echo line {index} >>log")
                expected += f"line {index}\n"
                wait_until(lambda: output_path.read_text() == expected)
        finally:
            tail.kill()


def test_git_repository_is_shared_by_the_mounts(cluster, tree):
    def run_commands(directories):
        commands = ["init -q -b main", "add .", "commit -qm first", "checkout -qb topic", "mv base moved",
                    "commit -qm moved", "checkout -q main", "rm -rq fuse", "commit -qm removed",
                    "merge -q --no-edit topic", "gc -q", "clone -q . .git/clone",
                    "fsck --strict --no-dangling"]
        for index, command in enumerate(commands):
            run_program(directories[index % len(directories)], *GIT, *command.split())
        queries = ["status --porcelain", "log --topo-order --format=%T", "-C .git/clone ls-files -s"]
        return [run_program(directories[-1], *GIT, *query.split()) for query in queries]

    run_program(cluster.mounts[0], "cp", "-a", tree, "tree")
    assert run_commands(cluster.get_paths("tree")) == run_commands([tree])


def test_make_rebuilds_exactly_what_another_node_has_changed(cluster):
    editor, *builders = cluster.mounts
    values = list(range(6))
    (editor / "Makefile").write_text(MAKEFILE)
    (editor / "main.c").write_text("int sum; int main(void) { return sum; }")

    def write_part(index):
        (editor / f"part{index}.c").write_text(
            "extern int sum;\n"
            f"__attribute__((constructor)) static void add_value(void) {{ sum += {values[index]}; }}\n")

    for index in range(len(values)):
        write_part(index)
    run_program(builders[0], "make", "-j4")
    for index in range(len(values)):
        values[index] += 10
        write_part(index)
        assert re.findall(r"\w+\.c\b", run_program(builders[index % 3], "make", "-j4")) == [f"part{index}.c"]
        run_program(builders[(index + 1) % 3], "make", "--question")
        assert subprocess.run([editor / "program"]).returncode == sum(values)


@pytest.mark.parametrize("journal_mode", ["DELETE", "TRUNCATE"])
def test_sqlite_transactions_from_two_mounts(cluster, tmp_path, journal_mode):
    def connect(path):
        return contextlib.closing(sqlite3.connect(path, timeout=300, isolation_level=None))

    def transfer_amounts(path, seed):
        generator = random.Random(seed)
        with connect(path) as database:
            database.execute(f"PRAGMA journal_mode = {journal_mode}")
            for index in range(100):
                database.execute("BEGIN IMMEDIATE")
                for amount in (index, -index):
                    database.execute("UPDATE accounts SET balance = balance + ? WHERE id = ?",
                                     (amount, generator.randrange(100)))
                database.execute("ROLLBACK" if index % 10 == 0 else "COMMIT")
                assert database.execute("SELECT sum(balance) FROM accounts").fetchall() == [(0,)]

    def run_workload(paths):
        with connect(paths[0]) as database:
            database.execute("CREATE TABLE accounts AS "
                             "WITH RECURSIVE ids(id) AS (SELECT 0 UNION SELECT id + 1 FROM ids LIMIT 100) "
                             "SELECT id, 0 AS balance, zeroblob(1000) AS padding FROM ids")
        run_concurrently([lambda seed=seed: transfer_amounts(paths[seed], seed) for seed in range(2)])
        with connect(paths[2]) as database:
            assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
            return list(database.iterdump())

    assert run_workload(cluster.get_paths("database")) == run_workload([tmp_path / "database"] * 3)


@pytest.mark.parametrize("access_mode", ["stream", "direct"])
def test_fortran_processes_write_interleaved_records(cluster, tmp_path, access_mode):
    run_program(tmp_path, "gfortran", "-O2", "-Wall", "-o", "fortran_io", FORTRAN_SOURCE)
    rank_count = len(cluster.mounts)
    for directories in ([tmp_path] * rank_count, cluster.mounts):
        for operation, shift in (("write", 0), ("verify", 1)):
            run_concurrently([
                lambda rank=rank: run_program(directories[rank - shift], tmp_path / "fortran_io", access_mode,
                                              operation, str(rank), str(rank_count))
                for rank in range(rank_count)])
    assert (cluster.mounts[0] / "output").read_bytes() == (tmp_path / "output").read_bytes()


@pytest.mark.parametrize("engine", ["psync", "libaio", "io_uring"])
def test_fio_jobs_share_one_file_and_verify_through_the_next_mount(cluster, tmp_path, engine):
    paths = cluster.get_paths("file")
    job_size = 8 * MIB

    def run_jobs(shift, phase):
        jobs = [option for index in range(len(paths))
                for option in (f"--name=job{index}", f"--filename={paths[index - shift]}",
                               f"--offset={index * job_size}")]
        output = run_program(
            tmp_path, "fio", "--output-format=json", f"--ioengine={engine}", "--rw=randwrite",
            f"--size={job_size}", "--bssplit=4k/50:32k/40:256k/10",
            f"--iodepth={1 if engine == 'psync' else 16}", "--verify=crc32c", phase, *jobs)
        return json.loads(output)["jobs"]

    paths[0].touch()
    os.truncate(paths[0], len(paths) * job_size)
    assert [job["write"]["io_bytes"] for job in run_jobs(0, "--do_verify=0")] == [job_size] * len(paths)
    assert [job["read"]["io_bytes"] for job in run_jobs(1, "--verify_only")] == [job_size] * len(paths)


def test_ping_pong_reports_an_increment_equal_to_the_node_count(cluster, tmp_path):
    """Each process reports every change of the increment, and its lock rate once a second."""
    node_count = len(cluster.mounts)
    output_paths = [tmp_path / str(index) for index in range(node_count)]

    def is_increment_stable(output_path):
        *_, last_report = output_path.read_text().split("data increment = ")
        return last_report.startswith(f"{node_count}\n") and last_report.count("locks/sec") >= 4

    with contextlib.ExitStack() as stack:
        for path, output_path in zip(cluster.get_paths("file"), output_paths):
            process = stack.enter_context(subprocess.Popen(
                ["ping_pong", "-rw", path, str(node_count + 1)],
                stdout=stack.enter_context(output_path.open("w"))))
            stack.callback(process.kill)
        wait_until(lambda: all(map(is_increment_stable, output_paths)))
    assert not any("failed" in output_path.read_text() for output_path in output_paths)
