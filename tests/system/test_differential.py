"""Racing calls of several users on several mounts, with a local disk as the oracle."""

import dataclasses
import os
import subprocess
import sys
from pathlib import Path

import pytest
from differential_checker import Checker
from differential_rounds import Call, Failure, Inode, Record, Round, Script
from run_differential import permit_short_copy
from users import ROOT, User

OWNER = User(1001)
# A value of Record.file.
FILE = "f0", 1
NO_ATTRIBUTE = Failure("ENODATA")


def test_racing_calls_have_the_outcomes_of_a_local_disk(make_cluster):
    cluster = make_cluster(nodes=3)
    command = [sys.executable, Path(__file__).with_name("run_differential.py"), *cluster.mounts]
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


@pytest.mark.parametrize("start_time, is_allowed", [(1, True), (3, False)], ids=["overlapping", "later"])
def test_copy_to_an_excessive_size_omits_no_finished_write(tmp_path, start_time, is_allowed):
    calls = [(ROOT, "write", (0, b"new"), 3, 0, 2),
             (ROOT, "copy_to_excessive_size", (), b"oldn", start_time, 4)]
    assert has_interleaving(tmp_path, calls, {"f0": ("-rw-r--r--", 1001, b"oldnew")}) == is_allowed


def is_short_copy_permitted(copy, other_records):
    """Initially f0 has 20 bytes, and every writer has O_APPEND. Processes 0 to 2 share a mount."""
    script = Script(ROOT, "f0", os.O_RDONLY, os.O_WRONLY | os.O_APPEND, False, ())
    test_round = Round((Inode("f0", 0o666, 0, 0, b"." * 20),), 0, dict.fromkeys(range(6), script))
    return permit_short_copy(copy, [copy, *other_records], test_round) != copy


@pytest.mark.parametrize("operation, arguments, file, is_permitted", [
    ("ftruncate", (0,), ("f0", 1), True), ("ftruncate", (0,), ("f0", 2), False),
    ("truncate", ("f0", 0), None, True), ("truncate", ("f1", 0), None, False),
])
def test_short_copy_is_permitted_only_during_a_truncation_of_its_file(operation, arguments, file,
                                                                      is_permitted):
    copy = Record(0, Call("splice", (), 0), b"o", 0, 1, ("f0", 1))
    truncation = Record(1, Call(operation, arguments, 0), None, 0, 1, file)
    assert is_short_copy_permitted(copy, [truncation]) == is_permitted


def make_write(process_index, start_time, end_time, length=2):
    return Record(process_index, Call("write", (0, b"A" * length), 0), length, start_time, end_time, FILE)


APPEND = make_write(1, 11, 13)
TRUNCATION = Record(3, Call("ftruncate", (15,), 0), None, 10, 12, FILE)
EXTENSION = make_write(4, 20, 23, length=10)
OPEN_WITHOUT_APPEND = Record(1, Call("open", ("f0", os.O_WRONLY, 0, "writer"), 0), None, 0, 1, FILE)


@pytest.mark.parametrize("other_records, permitted_lengths", [
    pytest.param([TRUNCATION, APPEND, EXTENSION], [22], id="before_correction"),
    pytest.param([TRUNCATION, make_write(1, 11, 22)], [22], id="during_append"),
    pytest.param([make_write(4, 0, 1, length=3), TRUNCATION, APPEND, EXTENSION], [25], id="earlier_append"),
    pytest.param([TRUNCATION, APPEND, make_write(4, 14, 15), EXTENSION], [], id="after_remote_append"),
    pytest.param([TRUNCATION, APPEND, Record(2, Call("fstat", ("reader",), 0), (), 14, 15, FILE), EXTENSION],
                 [], id="after_fstat"),
    pytest.param([TRUNCATION, APPEND, make_write(2, 14, 15), EXTENSION], [24], id="second_append"),
    pytest.param([make_write(1, 0, 1), dataclasses.replace(TRUNCATION, end_time=22), EXTENSION], [],
                 id="earlier_local_write"),
    pytest.param([TRUNCATION, make_write(1, 13, 14), EXTENSION], [], id="append_after_truncation"),
    pytest.param([TRUNCATION, make_write(5, 11, 13), EXTENSION], [], id="append_on_other_mount"),
    pytest.param([OPEN_WITHOUT_APPEND, TRUNCATION, APPEND, EXTENSION], [2], id="positioned_write"),
])
def test_copy_may_end_only_at_the_uncorrected_size_of_a_stale_write(other_records, permitted_lengths):
    copies = [Record(0, Call("splice", (), 0), b"." * length, 21, 22, FILE) for length in range(40)]
    assert [len(copy.outcome) for copy in copies
            if is_short_copy_permitted(copy, other_records)] == permitted_lengths
