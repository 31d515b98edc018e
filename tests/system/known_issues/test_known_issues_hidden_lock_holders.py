"""Open bugs of the refusal after a lost lock, for callers that the daemon cannot trace or identify."""

import errno

import pytest
from fork_records_support import MKDIR_STATEMENT, continue_in_orphan_that_shares_the_lock
from hidden_lock_holders_support import expel_contained_daemon
from known_issue_support import mark_known_issue
from lost_locks_support import (LOCK_STATEMENTS, OPEN_STATEMENT, Interpreter, drop_locks_of_first_node,
                                mount_in_container, skip_without_process_connector)


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2)


@mark_known_issue("the search of the grant misses an orphan, and the daemon cannot see its descriptor")
def test_untraceable_orphan_from_before_the_grant_changes_nothing(cluster):
    skip_without_process_connector()
    cluster.restart_without_tracing("node-0")
    with Interpreter(cluster.mounts[0]) as job:
        continue_in_orphan_that_shares_the_lock(job)
        drop_locks_of_first_node(cluster, "expulsion")
        assert job.get_error(MKDIR_STATEMENT) == errno.EIO


@mark_known_issue("no request shows that the process that has closed the description has exited")
def test_root_outside_the_pid_namespace_is_not_refused_after_a_subprocess_of_a_holder(cluster):
    with (mount_in_container(cluster, "--mount") as (container, start_program),
          start_program(options=()) as holder, start_program(options=()) as unrelated):
        # The saved user id replaces a setuid program.
        holder.run_statements(OPEN_STATEMENT, "os.setresuid(1001, 1001, 0)", LOCK_STATEMENTS["flock"],
                              "if os.fork() == 0: os.seteuid(0); os._exit(0)", "os.wait()")
        expel_contained_daemon(cluster, container)
        error_number = unrelated.get_error(MKDIR_STATEMENT)
    assert error_number == 0
