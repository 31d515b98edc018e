"""Racing calls of several users on several mounts, with a local disk as the oracle."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from differential_checker import Checker
from differential_rounds import Call, Failure, Inode, Record, Round, Script
from users import ROOT, User

# A time limit would make the set of rounds depend on the speed of the machine.
ROUND_COUNT = 300
OWNER = User(1001)
NO_ATTRIBUTE = Failure("ENODATA")


def test_racing_calls_have_the_outcomes_of_a_local_disk(make_cluster):
    cluster = make_cluster(nodes=3)
    command = [sys.executable, Path(__file__).parents[1] / "support/run_differential.py", *cluster.mounts,
               "--round-count", str(ROUND_COUNT)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def has_interleaving(directory, calls, final_files):
    """Each of `calls` is a user, an operation, its arguments, its outcome, and its start and end time.
    Initially OWNER has the file f0 with the content "old"."""
    inodes = Inode(".", 0o777, 0, 0, None), Inode("f0", 0o644, OWNER.user_id, 0, b"old")
    scripts = {index: Script(call[0], "f0", os.O_RDONLY, os.O_WRONLY | os.O_APPEND, False, ())
               for index, call in enumerate(calls)}
    records = [Record(index, Call(operation, arguments, 0), *rest)
               for index, (_, operation, arguments, *rest) in enumerate(calls)]
    final_tree = {".": ("drwxrwxrwx", 0, 0, NO_ATTRIBUTE, None)}
    for name, (mode, user_id, content) in final_files.items():
        final_tree[name] = mode, user_id, 0, len(content), 1, NO_ATTRIBUTE, content
    return Checker(directory / "tree", Round(inodes, 0, scripts), records, final_tree).find_interleaving()


@pytest.mark.parametrize("start_time, is_allowed", [(1, True), (3, False)], ids=["overlapping", "later"])
@pytest.mark.parametrize("first_call, second_call, final_file", [
    ((ROOT, "write", (0, b"new"), 3), (ROOT, "sendfile", (), b"old"), ("-rw-r--r--", 1001, b"oldnew")),
    ((ROOT, "ftruncate", (1,), None), (ROOT, "splice", (), b"o\0\0"), ("-rw-r--r--", 1001, b"o")),
    ((ROOT, "chown", ("f0", 0, -1), None), (OWNER, "fchmod", ("reader", 0o777), None),
     ("-rwxrwxrwx", 0, b"old")),
    ((ROOT, "chmod", ("f0", 0), None), (OWNER, "open", ("f0", 0, 0, "reader"), None),
     ("----------", 1001, b"old")),
], ids=["short_copy", "zeros", "former_owner", "open_after_chmod"])
def test_checker_allows_an_old_result_only_during_the_change(tmp_path, first_call, second_call, final_file,
                                                             start_time, is_allowed):
    calls = [(*first_call, 0, 2), (*second_call, start_time, 4)]
    assert has_interleaving(tmp_path, calls, {"f0": final_file}) == is_allowed


@pytest.mark.parametrize("outcome, final_name, is_allowed", [
    (Failure("ENOENT"), "f1", True), (None, "f1", False), (Failure("ENOENT"), "f0", False),
])
def test_checker_allows_one_rename_of_a_file(tmp_path, outcome, final_name, is_allowed):
    calls = [(ROOT, "rename", ("f0", "f1", 0), None, 0, 1), (ROOT, "rename", ("f0", "f1", 0), outcome, 0, 1)]
    assert has_interleaving(tmp_path, calls, {final_name: ("-rw-r--r--", 1001, b"old")}) == is_allowed
