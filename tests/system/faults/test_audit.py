"""A short run of the audit in tests/audit, and proof that its checker rejects doctored histories."""

import copy
import subprocess
import sys
from pathlib import Path

import pytest

AUDIT_DIRECTORY = Path(__file__).parents[2] / "audit"
sys.path.append(str(AUDIT_DIRECTORY))

from audit_checker import SIZE_MARKER, check_history, check_lapses  # noqa: E402
from audit_content import decode_archive, decode_log, decode_record, make_archive, make_record  # noqa: E402
from audit_history import CORRUPT_VALUE, QUOTA_LIMIT, SHORT_COUNT, Call, Fault  # noqa: E402

FAULTS = [Fault("kill b", 20, 25, ["b"]), Fault("pause b", 60, 65, ["b"], is_pause=True)]
VALID_HISTORY = {
    "first_write": Call("a", "write", "small", 1, 4, value=1, values=[1, 1], size=20),
    "second_write": Call("b", "write", "small", 2, 4, value=2, values=[2, 2], size=20),
    "read": Call("a", "read", "small", 5, 6, values=[2, 2, 0], size=20),
    "failed_write": Call("b", "write", "small", 19, 21, "EIO", value=3, first=2, values=[3], size=30),
    "third_write": Call("a", "write", "small", 22, 23, value=4, first=2, values=[4], size=30),
    "last_read": Call("a", "read", "small", 24, 25, first=2, values=[4]),
    "stat": Call("a", "stat", "small", 26, 27, size=30, mtime=200),
    "first_append": Call("a", "append", "log", 1, 2, value=1, size=16),
    "second_append": Call("b", "append", "log", 3, 4, value=2, size=20, position=36, previous_append=1),
    "tail": Call("a", "tail", "log", 5, 6, values=[1, 2], size=36),
    "first_rename": Call("a", "set", "published", 1, 2, value=1),
    "second_rename": Call("a", "set", "published", 3, 9, value=2),
    "first_get": Call("b", "get", "published", 4, 5, value=2),
    "second_get": Call("b", "get", "published", 6, 7, value=2),
    "create": Call("a", "create", "entries", 1, 2, value=7),
    "refused_create": Call("b", "create", "entries", 1, 2, "EEXIST", value=7),
    "first_listing": Call("b", "list", "entries", 3, 4, values=[7]),
    "unlink": Call("a", "unlink", "entries", 5, 6, value=7),
    "second_listing": Call("b", "list", "entries", 7, 8),
    "first_increment": Call("a", "increment", "counter", 1, 2, value=1),
    "second_increment": Call("b", "increment", "counter", 3, 4, value=2),
    "final_increment": Call("a", "final_increment", "counter", 99, 100, value=3),
    "removed_directory": Call("a", "use_directory", "directory", 1, 2),
    "old_stat": Call("a", "stat", "small", 7, 8, size=20, mtime=100),
    "repeated_stat": Call("b", "stat", "small", 9, 10, size=20, mtime=100),
    "torn_sendfile": Call("b", "read", "small", 3, 4, values=[CORRUPT_VALUE, 2], method="sendfile"),
    "torn_ring_read": Call("b", "read", "small", 3, 4, values=[CORRUPT_VALUE, 2], method="split_io_uring"),
    "failed_append": Call("b", "append", "log", 19, 21, "ENOTCONN", value=3, size=16),
    "late_tail": Call("a", "tail", "log", 22, 23, first=36, size=36, method="splice"),
    "last_tail": Call("a", "tail", "log", 24, 25, first=36, size=36),
    "long_extension": Call("a", "write", "grown", 1, 3, value=1, first=1, values=[1], size=20),
    "short_extension": Call("b", "write", "grown", 2, 5, value=2, values=[2], size=10),
    "racing_stat": Call("a", "stat", "grown", 2, 6, size=10),
    "early_sendfile": Call("b", "read", "grown", 2.1, 2.5, first=1, values=[1], size=20, method="sendfile"),
    "racing_libaio": Call("a", "read", "grown", 2.3, 2.4, values=[2, 0], size=10, method="libaio"),
    "grown_read": Call("a", "read", "grown", 7, 8, values=[2, 1]),
    "extension": Call("a", "set", "resized", 1, 2, value=1, method="pwrite"),
    "second_extension": Call("a", "set", "resized", 3, 4, value=2, first=5000, method="pwrite"),
    "early_page_fault": Call("b", "get", "resized", 3, 4, "EFAULT", first=8192, method="mapping"),
    "truncation": Call("a", "set", "resized", 5, 8, value=3, method="ftruncate"),
    "racing_copy": Call("b", "get", "resized", 6, 7, value=99, method="sendfile"),
    "racing_page_fault": Call("b", "get", "resized", 6, 7, "EFAULT", method="mapping"),
    "mapping": Call("b", "get", "resized", 9, 10, value=3, method="mapping"),
    "getcwd": Call("b", "get", "published", 4, 5, value=1, method="getcwd"),
    "rename_during_fault": Call("a", "set", "published", 21, 22, value=3),
    "unleased_getcwd": Call("b", "get", "published", 24, 25, value=2, method="getcwd"),
    "rejoined_stat": Call("b", "stat", "small", 26, 27, size=30),
    "claim": Call("a", "claim", "tasks", 1, 2, value=1),
    "refused_claim": Call("b", "claim", "tasks", 1, 2, "ENOENT", value=1),
    "grant": Call("a", "permit", "mode", 1, 2, value=True),
    "granted_probe": Call("b", "probe", "mode", 3, 4, value=True),
    "denial": Call("a", "permit", "mode", 5, 6),
    "denied_probe": Call("b", "probe", "mode", 7, 8),
    "read_during_expulsion": Call("b", "get", "resized", 60, 66, "EIO", method="pread"),
    "read_only_read": Call("b", "get", "resized", 20, 21, "EIO", method="pread", is_read_only=True),
    "execution": Call("a", "use", "program", 1, 4, value=True, method="execute"),
    "execution_hold": Call("a", "hold", "program", 2, 3, method="execute"),
    "refused_write_open": Call("b", "use", "program", 2, 3, method="write"),
    "write_hold": Call("b", "hold", "program", 5, 6, method="write"),
    "snapshot_read": Call("a", "read", "small", 0, 30, values=[2, 2, 0], size=20, method="snapshot"),
    "snapshot_comparison": Call("b", "compare_snapshot", "snapshot", 31, 32, value=True),
    "first_growth": Call("a", "grow", "quota/a", 1, 2, size=QUOTA_LIMIT - 10),
    "refused_growth": Call("b", "grow", "quota/b", 3, 4, "EDQUOT", size=11),
    "second_growth": Call("b", "grow", "quota/b", 5, 6, size=10),
    "usage": Call("a", "usage", "quota", 7, 8, size=QUOTA_LIMIT),
    "final_pass_a": Call("a", "final_pass", "", 100, 100),
    "final_pass_b": Call("b", "final_pass", "", 100, 100),
}


def list_violated_promises(history):
    calls = sorted(history.values(), key=lambda call: call.start)
    return {violation.split()[0] for violation in check_history(calls, FAULTS)}


def test_checker_accepts_valid_history():
    assert list_violated_promises(VALID_HISTORY) == set()


@pytest.mark.parametrize("name, changes, expected_promise", [
    ("last_read", {"values": [0]}, "P1/P2"),
    ("second_write", {"start": 0, "end": 0.5}, "P1/P2"),
    ("second_get", {"value": 1}, "P1/P2"),
    ("tail", {"values": [1], "size": 16}, "P1/P2"),
    ("final_pass_b", {"start": 0}, "P1"),
    ("last_read", {"values": [CORRUPT_VALUE]}, "P3"),
    ("last_read", {"values": [1]}, "P3"),
    ("read", {"values": [2, 2, 4]}, "P3"),
    ("stat", {"size": 20}, "P3"),
    ("stat", {"size": 31}, "P3"),
    ("tail", {"values": [1, 2, CORRUPT_VALUE]}, "P3"),
    ("last_read", {"values": [3]}, "P4"),
    ("stat", {"end": 87}, "P5"),
    ("failed_write", {"error": "ENOENT"}, "P5"),
    ("read", {"values": [1, 2, 0]}, "A1"),
    ("tail", {"values": [1, 2, 2], "size": 56}, "A2"),
    ("tail", {"values": [2, 1]}, "A2"),
    ("refused_create", {"error": None}, "A4"),
    ("create", {"error": "EEXIST"}, "A4"),
    ("first_listing", {"values": []}, "A4"),
    ("first_listing", {"values": [7, 7, 7]}, "A4"),
    ("second_listing", {"values": [7]}, "A4"),
    ("second_increment", {"value": 1}, "A5"),
    ("final_increment", {"value": 2}, "A5"),
    ("stat", {"error": "EIO"}, "A6"),
    ("first_write", {"error": "ENOSPC"}, "A6"),
    ("removed_directory", {"value": 2}, "A9"),
    ("torn_sendfile", {"start": 5, "end": 6}, "P3"),
    ("torn_sendfile", {"method": "pread"}, "P3"),
    ("torn_ring_read", {"start": 5, "end": 6}, "P3"),
    ("torn_ring_read", {"method": "io_uring"}, "P3"),
    ("last_tail", {"values": [3], "size": 52}, "P3"),
    ("mapping", {"value": 99}, "P3"),
    ("racing_copy", {"value": CORRUPT_VALUE}, "P3"),
    ("racing_page_fault", {"start": 9, "end": 10}, "A6"),
    ("racing_page_fault", {"error": "EIO", "method": "splice"}, "A6"),
    ("early_page_fault", {"first": 4096}, "A6"),
    ("racing_copy", {"value": 1}, "B1"),
    ("mapping", {"value": 2}, "B1"),
    ("early_sendfile", {"end": 2.2}, "P3"),
    ("early_sendfile", {"end": 2.2, "size": None}, "P1/P2"),
    ("short_extension", {"start": 4}, "B2"),
    ("stat", {"mtime": 99}, "B3"),
    ("stat", {"mtime": 100}, "B3"),
    ("repeated_stat", {"mtime": 101}, "B3"),
    ("refused_claim", {"error": None}, "B4"),
    ("claim", {"start": 3, "end": 4}, "B4"),
    ("getcwd", {"start": 10, "end": 11}, "B5"),
    ("unleased_getcwd", {"start": 29, "end": 30}, "B5"),
    ("unleased_getcwd", {"node": "a"}, "B5"),
    ("unleased_getcwd", {"value": 1}, "B5"),
    ("denied_probe", {"value": True}, "B6"),
    ("granted_probe", {"value": False}, "B6"),
    ("granted_probe", {"value": False, "method": "fchmod"}, "B6"),
    ("second_append", {"position": 20}, "B7"),
    ("second_append", {"position": 37, "previous_append": 0}, "B7"),
    ("second_append", {"position": 20, "previous_append": 0, "method": "locked"}, "B7"),
    ("second_append", {"position": SIZE_MARKER + 21}, "B7"),
    ("second_append", {"position": SIZE_MARKER + 20, "method": "locked"}, "B7"),
    ("third_write", {"kind": "unsent_write"}, "P3"),
    ("failed_append", {"error": SHORT_COUNT}, "P1/P2"),
    ("third_write", {"error": SHORT_COUNT}, "A6"),
    ("read_during_expulsion", {"is_read_only": True}, "C1"),
    ("write_hold", {"start": 2}, "D3"),
    ("refused_write_open", {"start": 7, "end": 8}, "D3"),
    ("snapshot_comparison", {"value": False}, "F2"),
    ("second_growth", {"size": 11}, "F3"),
    ("refused_growth", {"size": 10}, "F4"),
    ("second_growth", {"first": 5}, "F4"),
    ("usage", {"size": QUOTA_LIMIT - 10}, "F5"),
])
def test_checker_rejects_doctored_history(name, changes, expected_promise):
    history = copy.deepcopy(VALID_HISTORY)
    vars(history[name]).update(changes)
    assert expected_promise in list_violated_promises(history)


def test_checker_rejects_snapshot_whose_files_have_no_common_instant():
    history = copy.deepcopy(VALID_HISTORY)
    history["snapshot_tail"] = Call("a", "tail", "log", 0, 30, values=[1], size=16, method="snapshot")
    assert list_violated_promises(history) == set()
    vars(history["snapshot_read"]).update(values=[2, 2, 4], size=30)
    assert list_violated_promises(history) == {"P3"}


@pytest.mark.parametrize("node, expected_promises", [("b", set()), ("a", {"B7"})])
def test_checker_accepts_consecutive_positions_at_the_size_marker_only_on_one_node(node, expected_promises):
    history = copy.deepcopy(VALID_HISTORY)
    vars(history["first_append"]).update(node=node, position=SIZE_MARKER + 16)
    vars(history["second_append"]).update(position=SIZE_MARKER + 36)
    assert list_violated_promises(history) == expected_promises


@pytest.mark.parametrize("fault_end, expected_violation_count", [(65, 1), (100, 0)])
def test_checker_rejects_error_during_a_lapse(fault_end, expected_violation_count):
    faults = [Fault("pause b", 60, fault_end, ["b"])]
    violations = check_lapses([VALID_HISTORY["read_during_expulsion"]], faults)
    assert len(list(violations)) == expected_violation_count


def test_decoder_rejects_foreign_misplaced_and_torn_data():
    record = make_record("log", 0, 5, 100)
    assert decode_log("log", record + record[:50]) == [5, CORRUPT_VALUE]
    for file, index, data in [("other", 0, record), ("log", 1, record), ("log", 0, record[:50] + bytes(50))]:
        assert decode_record(file, index, data) == CORRUPT_VALUE


def test_decoder_rejects_foreign_and_truncated_archives():
    pieces = make_archive("archive-0", 5)
    assert decode_archive("archive-0", b"".join(pieces)) == 5
    assert decode_archive("archive-1", b"".join(pieces)) == CORRUPT_VALUE
    assert decode_archive("archive-0", b"".join(pieces[:-1])) == CORRUPT_VALUE


@pytest.mark.parametrize("options", [["--duration=40"],
                                     ["--duration=20", "--scenario=kernel-data", "--mix=supervisors"]])
def test_short_audit_passes(tmp_path, options):
    subprocess.run([sys.executable, AUDIT_DIRECTORY / "run_audit.py", tmp_path / "audit", *options],
                   check=True)
